#include "fuzz/small_farm.h"

#include <cstdlib>

#include "protocol/terms.h"
#include "render/frame.h"
#include "shading/shot/shot_json.h"
#include "simulator/remote_bake.h"

namespace ferry::fuzz {
namespace {

constexpr Duration kPollPeriod = 200ms;
constexpr int kMostPolls = 25;

simulator::Scenario calm_scenario(bool has_store) {
  return {.workers = 3,
          .coordinators = 1,
          .memory = 2 * kMegabyte,
          .compute_time = 25ms,
          .disk_time = 1ms,
          .latency = 1ms,
          .bytes_per_second = 100 * kMegabyte,
          .max_waiting_jobs = 4,
          .replica_percent = 20,
          .has_store = has_store,
          .has_sequences = true};
}

std::future<pb::Response> denoise_nothing(pb::DenoiseInput input) {
  pb::Response response;
  response.mutable_pixels()->Swap(input.mutable_pixels());
  std::promise<pb::Response> result;
  result.set_value(std::move(response));
  return result.get_future();
}

}  // namespace

// FERRY_VERBOSE prints the farm's logs, which would drown a fuzzer's own. Set it to replay one
// input.
SmallFarm::SmallFarm(simulator::Network::Meddler meddler, bool has_store)
    : scenario_(calm_scenario(has_store)),
      timeline_(1, std::getenv("FERRY_VERBOSE") != nullptr),
      farm_(timeline_, scenario_, sightings_),
      client_(timeline_, farm_, "artist", [](const simulator::Exchange&) {}) {
  farm_.network.meddler = std::move(meddler);
  farm_.hears_lies = true;
  farm_.remaining(simulator::Machine::Role::kWorker).front()->hardware.slowness =
      3;  // It is a victim.
  farm_.configure_worker = [](WorkerOptions& options) { options.denoise = denoise_nothing; };
  await_workers();
}

void SmallFarm::await_workers() {
  const auto workers = std::ssize(farm_.remaining(simulator::Machine::Role::kWorker));
  pb::ApiRequest request;
  request.mutable_farm();
  for (int poll = 0; poll < kMostPolls; ++poll) {
    pass(2 * kPollPeriod);
    const pb::FarmInfo info = ask(request).farm();
    if (std::ranges::count_if(info.workers(), &pb::WorkerInfo::up) == workers) return;
  }
}

pb::ApiResponse SmallFarm::ask(const pb::ApiRequest& request) {
  std::optional<pb::ApiResponse> answer;
  client_.ask(nullptr, request, [&](const simulator::Exchange& heard) { answer = heard.response; });
  while (!answer) timeline_.step();
  timeline_.log("artist", "{:.300}", answer->ShortDebugString());
  return *answer;
}

void SmallFarm::pass(Duration length) { timeline_.run_for(length); }

pb::ApiResponse SmallFarm::insist(const pb::ApiRequest& request, const Blobs& blobs,
                                  bool (*is_enough)(const pb::ApiResponse&)) {
  for (int poll = 0;; ++poll, pass(kPollPeriod)) {
    pb::ApiResponse answer = ask(request);
    if (is_enough(answer) || answer.status() == pb::ApiResponse::BAD_INPUT || poll == kMostPolls)
      return answer;
    for (const pb::WantedBlob& wanted : answer.wanted()) {
      pb::ApiRequest upload = upload_request(blobs.read(blob_id(wanted.blob())));
      if (wanted.has_worker()) upload.mutable_upload()->set_worker(wanted.worker());
      ask(upload);
    }
  }
}

pb::ApiResponse SmallFarm::push(const Specimen& specimen) {
  return insist(push_request(specimen), specimen.blobs,
                [](const pb::ApiResponse& answer) { return answer.scene().held(); });
}

pb::ApiResponse SmallFarm::submit(const Specimen& specimen) {
  return insist(submit_request(specimen), specimen.blobs,
                [](const pb::ApiResponse& answer) { return answer.has_job(); });
}

pb::ApiResponse SmallFarm::await_end(uint32_t job, Duration patience) {
  pb::ApiRequest request;
  request.mutable_job()->set_job(job);
  for (const simulator::Time end = timeline_.now() + patience;; pass(kPollPeriod)) {
    pb::ApiResponse answer = ask(request);
    if (simulator::has_ended(answer.job()) || timeline_.now() > end) return answer;
  }
}

void SmallFarm::wipe_a_worker() {
  simulator::Machine& machine = farm_.machines()[scenario_.workers];
  farm_.crash(machine, simulator::Farm::Crash::kKill);
  machine.disk.replace_with({});
  farm_.start(machine);
}

void SmallFarm::make_a_straggler() {
  farm_.remaining(simulator::Machine::Role::kWorker).front()->hardware.slowness = 40;
}

void SmallFarm::restart_the_coordinator() {
  farm_.crash(farm_.leader(), simulator::Farm::Crash::kKill);
  farm_.start(farm_.leader());
  await_workers();
}

void SmallFarm::add_a_denoiser() {
  simulator::Machine& machine = farm_.add(simulator::Machine::Role::kWorker);
  machine.memory = 512 * kMegabyte;
  farm_.start(machine);
  await_workers();
}

pb::ApiResponse SmallFarm::denoise(uint32_t job) {
  pb::ApiRequest request;
  request.mutable_denoise()->set_job(job);
  request.mutable_denoise()->set_worker(std::string(kDenoiser));
  request.mutable_denoise()->mutable_block()->set_side(1);
  request.mutable_denoise()->mutable_block()->mutable_denoising();
  return insist(request, {},
                [](const pb::ApiResponse& answer) { return !answer.pixels().empty(); });
}

pb::ApiResponse SmallFarm::back_up() {
  pb::ApiRequest request;
  request.mutable_change_backup()->set_backup("monday");
  request.mutable_change_backup()->set_action(pb::BackupChange::MAKE);
  return insist(request, {}, [](const pb::ApiResponse& answer) {
    return answer.status() == pb::ApiResponse::OK;
  });
}

bool SmallFarm::bake() {
  const std::span task = std::span(simulator::toy_source().tasks).first(1);
  simulator::RemoteBake bake(timeline_.timing_stream("bake"), task);
  for (int poll = 0; poll < kMostPolls && !bake.is_done(); ++poll) {
    pb::ApiResponse answer = ask(bake.next_request());
    // Only the last has the memory.
    answer.mutable_bakers()->DeleteSubrange(0, std::max(answer.bakers_size() - 1, 0));
    const auto is_lie = [&](const pb::BakeOutcome& outcome) {
      return outcome.task() != 0 || outcome.has_bad_input() ||
             (outcome.has_part() && outcome.part() != text_of(task[0].part));
    };
    if (std::ranges::any_of(answer.outcomes(), is_lie)) return false;
    if (!bake.hear(answer)) pass(kPollPeriod);
  }
  return bake.is_done();
}

void SmallFarm::collect_a_stray() {
  ask(upload_request(Bytes(9, 'x')));
  pass(1s);
  pb::ApiRequest request;
  request.mutable_tidy();
  ask(request);
  pass(2s);
}

void SmallFarm::inspect(uint32_t job) {
  std::array<pb::ApiRequest, 9> requests;
  requests[0].mutable_farm();
  requests[1].mutable_scene()->set_scene("specimen");
  requests[2].mutable_explain()->set_job(job);
  requests[3].mutable_tiles()->set_job(job);
  requests[3].mutable_tiles()->add_tiles(0);
  *requests[4].mutable_pixels() = requests[3].tiles();
  requests[5].mutable_proofs()->set_job(job);
  requests[5].mutable_proofs()->add_tiles(0);
  requests[6].mutable_band()->set_job(job);
  requests[7].mutable_regions()->set_scene("specimen");
  requests[8].mutable_download()->set_id(sound_specimen().index.hex());
  requests[8].mutable_download()->set_bytes(64);
  for (const pb::ApiRequest& request : requests) ask(request);
}

pb::ApiRequest SmallFarm::push_request(const Specimen& specimen) {
  pb::ApiRequest request;
  *request.mutable_push()->mutable_index() =
      blob_ref(specimen.index, specimen.blobs.read(specimen.index).size());
  request.mutable_push()->set_name("specimen");
  return request;
}

// Two tiles of one row, so that some worker has none and steals.
pb::ApiRequest SmallFarm::submit_request(const Specimen& specimen) {
  Shot shot = specimen.shot;
  shot.width = kTileSide + 4;
  shot.crop = PixelRect{0, shot.height / 2, shot.width, shot.height / 2 + 1};
  shot.aovs.cryptomatte = true;
  shot.aovs.closest_position = true;
  shot.aovs.deep = true;
  shot.samples = 5;
  shot.bounces = 20;
  pb::ApiRequest request;
  pb::SubmitRequest& submit = *request.mutable_submit();
  submit.set_request_key("key");
  submit.set_scene("specimen");
  submit.set_shot(shot_to_json(shot));
  submit.set_artist("ann");
  for (const BlobId& image : shot_blobs(shot))
    *submit.add_images() = blob_ref(image, specimen.blobs.read(image).size());
  return request;
}

pb::ApiRequest SmallFarm::upload_request(ByteView blob) {
  pb::ApiRequest request;
  pb::BlobChunk& chunk = *request.mutable_upload()->mutable_chunk();
  *chunk.mutable_blob() = blob_ref(BlobId::of(blob), blob.size());
  chunk.set_data(std::string(text_of(blob)));
  return request;
}

}  // namespace ferry::fuzz

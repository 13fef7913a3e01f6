#include "fuzz/small_farm.h"

#include <cstdlib>

#include "protocol/terms.h"
#include "render/frame.h"
#include "shading/shot/shot_json.h"

namespace ferry::fuzz {
namespace {

constexpr Duration kPollPeriod = 200ms;
constexpr int kMostPolls = 25;

simulator::Scenario calm_scenario() {
  return {.workers = 3,
          .coordinators = 1,
          .memory = 512 * kKilobyte,
          .compute_time = 25ms,
          .disk_time = 1ms,
          .latency = 1ms,
          .bytes_per_second = 100 * kMegabyte,
          .max_waiting_jobs = 4,
          .replica_percent = 20};
}

}  // namespace

// FERRY_VERBOSE prints the farm's logs, which would drown a fuzzer's own. Set it to replay one
// input. It has no measured gain, and no journal entry.
SmallFarm::SmallFarm(simulator::Network::Meddler meddler)
    : scenario_(calm_scenario()),
      timeline_(1, std::getenv("FERRY_VERBOSE") != nullptr),
      farm_(timeline_, scenario_, sightings_),
      client_(timeline_, farm_, "artist", [](const simulator::Exchange&) {}) {
  farm_.network.meddler = std::move(meddler);
  farm_.hears_lies = true;
  farm_.remaining(simulator::Machine::Role::kWorker).front()->hardware.slowness =
      3;  // It is a victim.
  pb::ApiRequest request;
  request.mutable_farm();
  for (int poll = 0; poll < kMostPolls; ++poll) {
    pass(2 * kPollPeriod);
    const pb::FarmInfo info = ask(request).farm();
    if (std::ranges::count_if(info.workers(), &pb::WorkerInfo::up) == scenario_.workers) return;
  }
}

pb::ApiResponse SmallFarm::ask(const pb::ApiRequest& request) {
  std::optional<pb::ApiResponse> answer;
  client_.ask(nullptr, request, [&](const simulator::Exchange& heard) { answer = heard.response; });
  while (!answer) timeline_.step();
  timeline_.log("artist", "{:.300}", answer->ShortDebugString());
  return *answer;
}

void SmallFarm::pass(Duration length) {
  bool is_due = false;
  timeline_.after(length, [&is_due] { is_due = true; });
  while (!is_due) timeline_.step();
}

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
  simulator::Machine& machine = farm_.machines().back();
  farm_.crash(machine, simulator::Farm::Crash::kKill);
  machine.disk.replace_with({});
  farm_.start(machine);
}

void SmallFarm::inspect(uint32_t job) {
  std::array<pb::ApiRequest, 7> requests;
  requests[0].mutable_farm();
  requests[1].mutable_scene()->set_scene("specimen");
  requests[2].mutable_explain()->set_job(job);
  requests[3].mutable_tiles()->set_job(job);
  requests[3].mutable_tiles()->add_tiles(0);
  *requests[4].mutable_pixels() = requests[3].tiles();
  requests[5].mutable_proofs()->set_job(job);
  requests[5].mutable_proofs()->add_tiles(0);
  requests[6].mutable_band()->set_job(job);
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

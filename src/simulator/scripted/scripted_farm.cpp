#include "simulator/scripted/scripted_farm.h"

#include "coordinator/jobs/job_requests.h"
#include "coordinator/released/version_bar.h"
#include "harbor/plan/harbor_plan.h"
#include "protocol/api/http_api.h"
#include "protocol/wire/bake_terms.h"
#include "shading/shot/shot_json.h"

namespace ferry::simulator {
namespace {

const std::string kDataPrefix = "/ferry/data/";

std::string worker_name(size_t index) { return fmt::format("worker-{}", index); }

// The first copies are dealt in runs. The second ones are scattered, and never on the same machine.
std::vector<uint32_t> tiles_kept(uint32_t tiles, const std::vector<size_t>& machines, JobId job,
                                 uint32_t worker) {
  const auto workers = static_cast<uint32_t>(machines.size());
  const auto first_of = [&](uint32_t tile) { return uint64_t{tile} * workers / tiles; };
  const auto second_of = [&](uint32_t tile) { return (tile + job_number(job)) % workers; };
  std::vector<uint32_t> kept;
  for (uint32_t tile = divide_up(worker * tiles, workers); tile < tiles && first_of(tile) == worker;
       ++tile)
    kept.push_back(tile);
  // A second copy that would be on the first's machine goes to the next worker that is not.
  for (uint32_t back = 0; back < 3; ++back) {
    const uint32_t drawn = (worker + workers - back) % workers;
    for (uint32_t tile = (drawn + workers - job_number(job) % workers) % workers; tile < tiles;
         tile += workers) {
      uint32_t second = second_of(tile);
      while (machines[second] == machines[first_of(tile)]) second = (second + 1) % workers;
      if (second == worker) kept.push_back(tile);
    }
  }
  return kept;
}

}  // namespace

ScriptedFarm::ScriptedFarm(uint32_t workers, bool verbose)
    : timeline_(1, verbose), script_{timeline_, network_, {"coordinator-0", "coordinator-1"}} {
  replace_coordinators();
  for (uint32_t worker = 0; worker < workers; ++worker) {
    add_worker();
    run_for(1ms);
  }
  run_for(3s);
}

void ScriptedFarm::replace_coordinators() {
  for (size_t index = 0; index < coordinators_.size(); ++index) {
    if (coordinators_[index]) continue;
    const Address& name = script_.coordinators[index];
    network_.powered_off.erase(name);
    CoordinatorOptions options{name, "http://" + name};
    options.address = name;
    options.limits.tiles *= 2;
    coordinators_[index] =
        std::make_unique<MeteredCoordinator>(timeline_, network_, etcd_, options, cost_);
  }
}

void ScriptedFarm::add_worker() {
  const size_t index = workers_.size();
  workers_.push_back(std::make_unique<ScriptedWorker>(script_, worker_name(index),
                                                      fmt::format("machine-{}", index / 2)));
}

void ScriptedFarm::power_off_worker(size_t index) {
  network_.powered_off.insert(worker_name(index));
  workers_[index].reset();
}

MeteredCoordinator* ScriptedFarm::leader() {
  for (size_t index = 0; index < coordinators_.size(); ++index) {
    if (script_.coordinators[index] == etcd_.last_writer()) return coordinators_[index].get();
  }
  return nullptr;
}

void ScriptedFarm::power_off_leader() {
  network_.powered_off.insert(etcd_.last_writer());
  const MeteredCoordinator* doomed = leader();
  for (auto& coordinator : coordinators_) {
    if (coordinator.get() == doomed) coordinator.reset();
  }
}

void ScriptedFarm::set_units_per_second(double units) {
  script_.units_per_second = units / static_cast<double>(workers_.size());
}

void ScriptedFarm::run_for(Duration duration) { timeline_.run_for(duration); }

bool ScriptedFarm::run_until(const std::function<bool()>& condition, Duration limit,
                             Duration step) {
  for (const Time end = now() + limit; now() < end; run_for(step)) {
    if (condition()) return true;
  }
  return false;
}

pb::ApiResponse ScriptedFarm::ask(const pb::ApiRequest& request) {
  for (const Time end = now() + 60s; now() < end; run_for(20ms)) {
    MeteredCoordinator* coordinator = leader();
    if (coordinator == nullptr) continue;
    const auto answer = std::make_shared<std::optional<pb::ApiResponse>>();
    const auto keep = [answer](pb::ApiResponse response) { *answer = std::move(response); };
    if (is_for_a_gateway(request)) {
      gateway_.set_leader(etcd_.last_writer());
      gateway_process_.run([this, request, keep] { gateway_.handle(request, keep); });
    } else {
      coordinator->handle(request, keep);
    }
    run_until([&] { return answer->has_value(); }, 30s, 1ms);
    const pb::ApiResponse& response = answer->value();
    if (response.status() == pb::ApiResponse::OK) return response;
    if (response.status() != pb::ApiResponse::UNAVAILABLE)
      throw Violation("{}", response.message());
  }
  throw Violation("no coordinator has answered for a minute");
}

pb::JobInfo ScriptedFarm::job(uint32_t number) {
  pb::ApiRequest request;
  request.mutable_job()->set_job(number);
  return ask(request).job();
}

pb::FarmInfo ScriptedFarm::status() {
  pb::ApiRequest request;
  request.mutable_farm();
  return ask(request).farm();
}

// Sends the leader the requests that `ferry generate` would, but the workers finish every task at
// once.
void ScriptedFarm::generate_harbor(const std::string& name, uint64_t bytes, uint64_t triangles,
                                   uint32_t textures_per_region) {
  script_.content.textures_per_region = textures_per_region;
  const HarborPlan plan({bytes, triangles});
  std::vector<BlobId> keys;
  for (const BakeTask& task : plan.tasks()) keys.push_back(task.key());
  pb::ApiRequest search;
  keys.resize(min(keys.size(), kMaxKeysPerRequest));
  search.mutable_find_baked()->set_keys(pack_ids(keys));
  const pb::ApiResponse found = ask(search);

  std::vector<ScenePart> parts;
  for (int baker = 0; baker < found.bakers_size(); ++baker) {
    const size_t end = plan.tasks().size() * (baker + 1) / found.bakers_size();
    while (parts.size() < end) {
      pb::ApiRequest request;
      request.mutable_bake()->set_worker(found.bakers(baker).worker());
      for (size_t task = parts.size(); task < min(end, parts.size() + kMaxOrdersPerRequest); ++task)
        request.mutable_bake()->mutable_work()->add_orders()->set_task(static_cast<uint32_t>(task));
      const pb::ApiResponse response = ask(request);
      for (const pb::BakeOutcome& outcome : response.outcomes())
        parts.push_back(decode_part(Bytes(outcome.part().begin(), outcome.part().end()), "a part"));
    }
  }
  push(name, encode_index(plan.join(parts)));
  search.mutable_find_baked()->set_is_over(true);
  ask(search);
}

void ScriptedFarm::push(const std::string& name, const Bytes& index) {
  pb::ApiRequest request;
  pb::BlobChunk& chunk = *request.mutable_upload()->mutable_chunk();
  const pb::BlobRef blob = *chunk.mutable_blob() = blob_ref(BlobId::of(index), index.size());
  for (size_t offset = 0; offset < index.size(); offset += kBlobChunkBytes) {
    chunk.set_offset(offset);
    chunk.set_data(&index[offset], min<size_t>(kBlobChunkBytes, index.size() - offset));
    ask(request);
  }
  *request.mutable_push()->mutable_index() = blob;
  request.mutable_push()->set_name(name);
  if (!run_until([&] { return ask(request).scene().held(); }, 10min, 500ms))
    throw Violation("the scene is still not held");
}

pb::SubmitRequest ScriptedFarm::order(Frame frame) {
  Shot shot;
  shot.width = frame.width;
  shot.height = frame.height;
  shot.samples = frame.samples;
  shot.seed = ++orders_;
  pb::SubmitRequest request;
  request.set_request_key(fmt::format("key-{}", orders_));
  request.set_artist(fmt::format("artist-{}", orders_ % 30));
  request.set_scene(std::string(frame.scene));
  request.set_shot(shot_to_json(shot));
  return request;
}

uint32_t ScriptedFarm::submit(uint32_t count, Frame frame) {
  uint32_t number = 0;
  for (uint32_t i = 0; i < count; ++i) {
    pb::ApiRequest request;
    *request.mutable_submit() = order(frame);
    number = ask(request).job().job();
  }
  return number;
}

void ScriptedFarm::add_finished_jobs(uint32_t count, Frame frame) {
  run_for(1s);
  for (auto& coordinator : coordinators_) coordinator.reset();
  run_for(100ms);
  Election::Entries entries;
  for (const auto& [key, value] : etcd_.entries()) {
    if (key.starts_with(kDataPrefix)) entries[key.substr(kDataPrefix.size())] = value;
  }
  released::extract_version_bar(entries);
  pb::FarmRecord farm;
  farm.ParseFromString(entries.at(FarmState::kKey));
  const auto scene = parse_records<pb::SceneRecord>(entries, HeldScene::kPrefix).at(0);
  for (uint32_t i = 0; i < count; ++i) {
    pb::JobRecord record = new_job_record(order(frame), scene);
    record.set_number(farm.next_job());
    record.set_id(new_job_id(record, farm.id()));
    farm.set_next_job(record.number() + 1);
    record.set_ending(pb::JobRecord::DONE);
    record.set_ending_order(record.number());
    record.set_started_at(1);
    record.set_samples(frame.samples);
    record.set_pixels(uint64_t{frame.width} * frame.height);
    record.set_least_samples(frame.samples);
    record.set_progress(1);
    etcd_.apply(
        {.writes = {{kDataPrefix + Job::record_key(record.number()), record.SerializeAsString()},
                    {kDataPrefix + FarmState::kKey, farm.SerializeAsString()}}},
        "script");
    script_.finished.insert(record.id());
    for (const uint32_t place : {i, i + 2})
      workers_[place % workers_.size()]->blobs().add(blob_id(record.shot()));
    finished_tiles_ = record.tiles();
  }
  std::vector<size_t> machines(workers_.size());
  for (size_t index = 0; index < workers_.size(); ++index)
    machines[workers_[index]->number()] = index / 2;
  script_.finished_tiles = std::bind_front(tiles_kept, finished_tiles_, machines);
  script_.finished_samples = frame.samples;
  for (const auto& worker : workers_) worker->take_finished_jobs();
  replace_coordinators();
}

size_t ScriptedFarm::count_images_short_of_copies() const {
  return std::ranges::count_if(script_.finished, [&](JobId job) {
    std::vector<uint32_t> copies(finished_tiles_);
    for (const auto& entry : script_.running) {
      for (const auto& state : entry.second->states_of(job)) ++copies[state.first];
    }
    return std::ranges::min(copies) < 2;
  });
}

}  // namespace ferry::simulator

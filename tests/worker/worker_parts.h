#pragma once

#include "coordinator/candidate.h"
#include "protocol/server_table.h"
#include "shading/shot/shot_json.h"
#include "simulator/disk.h"
#include "simulator/toy_scene.h"
#include "worker/storage/worker_storage.h"
#include "worker/textures/page_server.h"
#include "worker/tiles/home.h"

namespace ferry::testing {

// A worker with no leader and no RayPlane, on a simulated clock, network and disk. A test gives it
// its plan, and stands in for the compute threads. It is one of three that are up.
struct WorkerParts {
  static constexpr uint32_t kJobNumber = 1;
  static constexpr JobId kJob = JobId{kJobNumber} << 32;

  static Address address_of(WorkerNumber worker) { return fmt::format("worker-{}", worker); }

  WorkerParts(World& its_world, WorkerNumber number, uint64_t cap = kGigabyte)
      : world(its_world),
        options{.memory = cap},
        transport(world.timeline, world.network, process, address_of(number)),
        disk(world.timeline, ledger, number) {
    context.cluster.number = number;
    context.cluster.set_live_workers(
        {{0, {address_of(0)}}, {1, {address_of(1)}}, {2, {address_of(2)}}});
    for (const auto& [id, blob] : scene.blobs.all()) {
      if (number == 0 || id == scene.index->id()) blobs.put(blob);
    }
  }

  // Loads a job whose regions worker 0 serves, and makes this worker the first keeper of `tiles`.
  // It goes last in line.
  void trace(const Shot& job_shot, const std::vector<uint32_t>& tiles,
             const std::vector<WorkerNumber>& victims = {}, JobId id = kJob) {
    shot = job_shot;
    pb::ScenePlan scene_plan;
    *scene_plan.mutable_index() = blob_ref(scene.index->id(), scene.index->blob().size());
    scene_plan.set_replica_bytes(kGigabyte);
    scenes.apply(scene_plan);
    serve_all_from(0);

    const std::string json = shot_to_json(shot);
    pb::JobPlan plan;
    plan.set_job(id);
    plan.set_scene(scene.index->id().hex());
    plan.set_tracing(true);
    plan.set_samples(shot.samples);
    *plan.mutable_shot() = blob_ref(blobs.put(bytes_of(json)), json.size());
    plan.mutable_victims()->Add(victims.begin(), victims.end());
    for (const uint32_t tile : tiles) {
      pb::TilePlan& duty = *plan.add_tiles();
      duty.set_tile(tile);
      duty.set_duty(pb::TilePlan::FIRST);
      duty.set_partner(kNoWorker);
    }
    if (!loader.is_planned(job_number(id))) context.cluster.lineup.push_back(job_number(id));
    loader.apply(plan);
    keeper.apply(plan);
    stealer.apply(plan);
    loader.review();
    while (loader.ready(job_number(id)) == nullptr) world.run_for(10ms);
    scheduler.review();
    home.review();
  }

  void serve_all_from(WorkerNumber server) {
    serve_from(ServerTable(scene.index->regions().size(), server));
  }
  void serve_from(const ServerTable& servers) {
    ServerTableLog log;
    log.update(servers, 1);
    pb::ServerChanges changes;
    changes.set_scene(scene.index->id().hex());
    changes.set_is_traced(true);
    log.add_changes(0, changes);
    scenes.apply(changes);
    loader.review();
  }

  const LoadedJob& job() const { return *loader.ready(kJobNumber); }
  TileSums blank_sums(const Piece& piece) const { return {piece.rect(shot), job().frame->film}; }

  // It needs the first page of a texture.
  ParkedHit parked_hit(uint32_t attempt) const {
    const auto assets = scene.index->assets();
    const auto texture = std::ranges::find(assets, AssetKind::kTexture,
                                           [](const auto& record) { return record.asset.kind; });
    TexelRead read{static_cast<uint32_t>(texture - assets.begin())};
    PerLane<const TextureShape*> shapes;
    shapes.fill(&texture->asset.shape);
    const TextureBinding binding;
    PerLane<const TextureBinding*> bindings;
    bindings.fill(&binding);
    read.quad = locate_texels(shapes, bindings, {}, {}).front();
    return {.ticket = {.job = kJobNumber, .attempt = attempt}, .reads = {read}};
  }

  World& world;
  const simulator::ToyScene& scene = simulator::toy_scenes().front();
  Shot shot;
  WorkerOptions options;
  simulator::Process process{world.timeline, world.hardware, 0, [](const std::string&) {}};
  simulator::SimulatedTransport transport;
  simulator::Ledger ledger{world.timeline};
  simulator::SimulatedDisk disk;
  BlobStore blobs{disk};
  // If a test sets one of these two, it answers the calls for texture pages.
  PageServer* page_server = nullptr;
  std::function<pb::Response(const pb::ReadPages&)> serve_pages;
  Duration time_for_pages{};
  size_t steals_heard = 0;
  // How it answers roll calls.
  std::vector<uint32_t> held_attempts;
  Duration time_for_roll_calls{};
  Endpoint endpoint{
      process,
      transport,
      {[this](pb::Request request, const Endpoint::Respond& respond) {
         if (request.has_read_pages()) {
           if (page_server != nullptr) return page_server->serve(request.read_pages(), respond);
           return process.after(
               time_for_pages,
               [respond, pages = serve_pages(request.read_pages())] { respond(pages); });
         }
         if (request.has_roll_call()) {
           pb::Response answer;
           answer.mutable_attempts()->Add(held_attempts.begin(), held_attempts.end());
           return process.after(time_for_roll_calls, [respond, answer] { respond(answer); });
         }
         if (request.has_list_stolen()) return respond(home.list_stolen(request.list_stolen()));
         if (!request.has_steal()) return storage.serve(std::move(request), respond);
         ++steals_heard;
         respond(scheduler.serve(request.steal()));
       },
       [this](const pb::Envelope& notice) { scheduler.receive(notice.traced_piece()); },
       {},
       {},
       [](const Address&, ByteView, bool) { return false; }}};
  WorkerContext context{options, process, endpoint, blobs, {options.memory, 1}};
  JobStats stats{1};
  WorkerStorage storage{context, [](const std::string&) { return nullptr; },
                        [](const std::string&) {}};
  FilmKeeper keeper{context, disk, [this](JobId) { scheduler.commit_traced(); }};
  PlannedScenes scenes;
  SceneMemory memory{blobs, context.budget};
  Replicators replicators{context, stats, storage.fetcher(), scenes, memory};
  MemoryBroker broker{process, options.memory, memory, replicators};
  JobLoader loader{context, storage.fetcher(), scenes, memory, broker, [](JobId) {}};
  RayInbox inbox;
  TileScheduler scheduler{context, stats, loader, keeper, [] {}};
  WorkStealer stealer{context, loader, scheduler, [] {}};
  Home home{context, stats, loader, scheduler, stealer, inbox, [] {}};
};

// A frame that is one row of whole tiles.
inline Shot row_of_tiles(uint32_t tiles, uint32_t samples) {
  return {.width = tiles * kTileSide, .height = kTileSide, .samples = samples};
}

}  // namespace ferry::testing

#include "worker/worker.h"

#include "protocol/stages.h"
#include "protocol/stored/store_reader.h"
#include "protocol/stored/store_trial.h"
#include "worker/bake/bake_service.h"
#include "worker/denoise/denoise_service.h"
#include "worker/jobs/known_jobs.h"
#include "worker/leader_link.h"
#include "worker/status/caller_watch.h"
#include "worker/status/disk_health.h"
#include "worker/status/health.h"
#include "worker/storage/blob_writer.h"
#include "worker/storage/image_writer.h"
#include "worker/storage/mark_keeper.h"
#include "worker/storage/record_log.h"
#include "worker/storage/scrubber.h"
#include "worker/storage/worker_storage.h"
#include "worker/textures/page_server.h"
#include "worker/trace/ray_plane.h"
#include "worker/training/cell_folder.h"

namespace ferry {

// Wires the parts together, and hands each its share of every plan and message. A part holds
// references only to those that are declared before it, and reaches the others through callbacks
// that are all written here.
class Worker::Parts {
 public:
  Parts(WorkerOptions options, Runtime& runtime, Transport& transport, Disk& disk)
      : options_(std::move(options)),
        blobs_(disk),
        endpoint_(runtime, transport,
                  {[this](pb::Request request, Endpoint::Respond respond) {
                     serve(std::move(request), std::move(respond));
                   },
                   [this](const pb::Envelope& notice) { receive(notice); },
                   [this](ByteView batch) { router_.receive(batch); },
                   [this](const Address& peer) {
                     health_.note_broken(peer);
                     router_.on_broken(peer);
                   },
                   [this](const Address& to, ByteView letter, bool is_urgent) {
                     return router_.add(to, letter, is_urgent);
                   },
                   [this] { router_.report_loss(); },
                   [this](const Address& from, uint64_t call) { callers_.note_call(from, call); },
                   [this](const Address& address, pb::Request request, Endpoint::Respond respond) {
                     store_reader_.serve(address, std::move(request), std::move(respond));
                   }}),
        context_{options_,
                 runtime,
                 endpoint_,
                 blobs_,
                 {options_.memory, options_.threads, options_.tls_bytes}},
        router_(
            runtime, endpoint_, context_.cluster,
            {context_.budget.sending, options_.threads, options_.grid_columns, options_.machine_of},
            [this](const Run& run) { rays_.receive(run); }),
        link_(context_, {[this](const pb::Plan& plan) { apply(plan); },
                         [this](pb::Heartbeat& heartbeat) { describe(heartbeat); },
                         [this](const std::string& scene) { return storage_.sync().report(scene); },
                         [this](JobId job) { return report(job); }, [this] { report_all_jobs(); }}),
        storage_(
            context_, [this](const std::string& scene) { return loaded_index(scene); },
            [this](const std::string& scene) { link_.touch_scene(scene); }),
        keeper_(context_, disk, [this](JobId job) { on_film_change(job); }),
        partial_textures_(context_, disk, storage_.fetcher(), store_),
        memory_(blobs_, context_.budget),
        replicators_(context_, stats_, storage_.fetcher(), scenes_, memory_),
        broker_(runtime, options_.memory, memory_, replicators_),
        loader_(context_, storage_.fetcher(), scenes_, memory_, broker_,
                [this](JobId job) { on_loader_change(job); }),
        scheduler_(context_, stats_, loader_, keeper_, [this] { rays_.wake(); }),
        stealer_(context_, loader_, scheduler_, [this] { rays_.wake(); }),
        home_(context_, stats_, loader_, scheduler_, stealer_, inbox_, [this] { rays_.wake(); }),
        rays_(context_, stats_, loader_, memory_.pages(), router_, inbox_, home_, replicators_),
        page_server_(context_, memory_.pages(), rays_.pages()),
        bakes_(context_, disk, broker_),
        denoising_(context_, disk, broker_,
                   [this](const pb::ReadTiles& read, const Endpoint::Respond& respond) {
                     keeper_.serve(read, respond);
                   }),
        folder_(context_, disk, keeper_.store(), storage_.fetcher(), broker_),
        scrubber_(context_),
        marks_(runtime, disk),
        records_(runtime, disk),
        disk_health_(context_, disk, keeper_.store()),
        health_(context_, rays_.meter(), stats_) {
    page_server_.also_serve(partial_textures_);
    for (const JobId job : keeper_.store().jobs()) jobs_.add_stored(job);
    lifetime_.every(runtime, 250ms, [this] {
      home_.check_deadlines();
      review_pieces();
    });
    lifetime_.every(runtime, 1s, [this] { link_.offer_accounts(loader_.planned()); });
  }

  const RayPlane& rays() const { return rays_; }
  LeaderLink& link() { return link_; }

 private:
  std::shared_ptr<const SceneIndex> loaded_index(const std::string& id) const {
    const std::shared_ptr<LoadedScene> scene = memory_.find(id);
    return scene ? scene->index : nullptr;
  }

  void serve(pb::Request request, Endpoint::Respond respond) {
    switch (request.call_case()) {
      case pb::Request::kSurveyRegions:
        return respond(replicators_.survey(request.survey_regions()));
      case pb::Request::kReadPages: return page_server_.serve(request.read_pages(), respond);
      case pb::Request::kReadTiles: return keeper_.serve(request.read_tiles(), respond);
      case pb::Request::kDenoise: return denoising_.serve(request.denoise(), respond);
      case pb::Request::kMakeLightCache: return folder_.make(request.make_light_cache(), respond);
      case pb::Request::kFoldCells: return folder_.serve(request.fold_cells(), respond);
      case pb::Request::kSteal: return respond(scheduler_.serve(request.steal()));
      case pb::Request::kListStolen: return respond(home_.list_stolen(request.list_stolen()));
      case pb::Request::kRollCall: return rays_.serve(request.roll_call(), std::move(respond));
      case pb::Request::kBake:
        bakes_.set_reserve(request.reserve());
        return bakes_.serve(std::move(*request.mutable_bake()), respond,
                            {request.payer().artist(), request.payer().times_spare(),
                             request.payer().bytes_beside()});
      case pb::Request::kFindReceipts:
        return bakes_.receipts().serve(request.find_receipts(), respond);
      case pb::Request::kKeepCopies: return records_.keep(request.keep_copies(), respond);
      case pb::Request::kReadCopies: return records_.read(request.read_copies(), respond);
      case pb::Request::kStoreBlobs: return blob_writer_.serve(request.store_blobs(), respond);
      case pb::Request::kReadBackup: return store_trial_.serve(request.read_backup(), respond);
      case pb::Request::kPing:
        if (request.ping().tries_the_disk()) return disk_health_.serve(request.ping(), respond);
        return respond(Health::echo(request.ping()));
      default: return storage_.serve(std::move(request), std::move(respond));
    }
  }

  void receive(const pb::Envelope& notice) {
    if (notice.has_plan()) link_.receive(notice.from(), notice.plan());
    for (const uint32_t peer : notice.plan().accusers())
      health_.suspect(static_cast<WorkerNumber>(peer));
    if (notice.has_tile_state()) keeper_.receive(bytes_of(notice.tile_state()));
    if (notice.has_traced_piece()) scheduler_.receive(notice.traced_piece());
  }

  // Each part first notes its share of the plan, and only then do the reviews act on it, so that
  // none acts on half a plan. The loader's review comes first, because it decides which jobs are
  // ready and how much memory the replicas have.
  void apply(const pb::Plan& plan) {
    charge_jobs();
    ClusterView& cluster = context_.cluster;
    cluster.farm = plan.farm();
    store_.open(plan.store());
    store_trial_.open(plan.store(), plan.farm());
    cluster.number = static_cast<WorkerNumber>(plan.number());
    cluster.session = static_cast<uint16_t>(plan.session());
    if (plan.has_live_workers()) apply(plan.live_workers(), plan.since() == 0);
    if (plan.has_lineup()) {
      cluster.lineup.assign(plan.lineup().jobs().begin(), plan.lineup().jobs().end());
      cluster.brief_jobs.assign(plan.lineup().brief().begin(), plan.lineup().brief().end());
    }
    if (plan.has_job_list()) apply(plan.job_list());
    if (plan.has_library_mark()) marks_.keep(plan.library_mark());
    if (plan.has_catalog()) apply(plan.catalog());
    for (const pb::ScenePlan& scene : plan.scenes()) {
      storage_.sync().apply(scene);
      // The leader may have ignored the last report, if it did not know the scene yet.
      link_.touch_scene(scene.index().id());
      scenes_.apply(scene);
    }
    for (const pb::ServerChanges& changes : plan.servers()) scenes_.apply(changes);
    for (const pb::JobPlan& job : plan.jobs()) {
      jobs_.add_planned(job.job());
      if (link_.is_deferred(job.job())) link_.touch_job(job.job());
      if (loader_.is_planned(job_number(job.job())) && !job.tracing()) link_.touch_job(job.job());
      if (std::ranges::count(job.tiles(), pb::TilePlan::KEEP, &pb::TilePlan::yield) <
          job.tiles_size())
        link_.touch_job(job.job());
      loader_.apply(job);
      keeper_.apply(job);
      image_writer_.apply(job);
      stealer_.apply(job);
      if (!job.tracing()) folder_.forget(job.job());
    }
    for (const JobId stage : plan.spent_stages()) {
      if (!is_a_training(job_number(stage))) continue;
      close(stage);
      keeper_.forget_job(stage);
    }
    loader_.review();
    for (const pb::JobPlan& job : plan.jobs()) {
      if (job.tracing() && !loader_.has_room_for(job_number(job.job()))) link_.touch_job(job.job());
    }
    for (const pb::ReplicaAssignments& assignments : plan.assignments())
      replicators_.apply(assignments);
    for (const pb::SceneHeat& heat : plan.heat()) {
      replicators_.apply(heat);
      if (heat.is_expected()) loader_.expect(heat.scene());
    }
    review_tracing();
  }

  // Runs after any change to the jobs that are ready. No review touches the disk or waits, and none
  // costs more when the worker keeps more finished jobs. Each one's cost is noted beside it.
  void review_tracing() {
    replicators_.review();  // O(loaded scenes)
    review_pieces();
    rays_.review();  // O(jobs). It is last, so that it traces only what is still wanted.
  }

  // The home asks the other two whether each of its pieces is still wanted, so it comes last.
  void review_pieces() {
    scheduler_.review();  // O(open units + amended tiles)
    stealer_.review();    // O(victims that have refused)
    home_.review();       // O(open attempts + bundles in the inbox)
  }

  void apply(const pb::LiveWorkers& live_workers, bool is_whole) {
    std::map<WorkerNumber, ClusterView::Peer> peers;
    if (!is_whole) peers = context_.cluster.live_workers;
    for (const uint32_t gone : live_workers.gone()) peers.erase(static_cast<WorkerNumber>(gone));
    for (const pb::Peer& peer : live_workers.peers())
      peers[static_cast<WorkerNumber>(peer.number())] = {
          peer.address(), peer.session(), peer.drained(), peer.is_no_relay(), peer.is_relieved()};
    bool any_lost = false;
    for (const auto& [number, peer] : context_.cluster.live_workers) {
      const auto now = peers.find(number);
      if (now != peers.end() && now->second.session == peer.session &&
          now->second.address == peer.address)
        continue;
      endpoint_.hang_up(peer.address);
      any_lost = any_lost || !peer.drained;
    }
    context_.cluster.set_live_workers(std::move(peers));
    router_.on_live_workers_change();
    // A worker that is listed anew has been down, or has a new leader.
    if (std::ranges::count(live_workers.peers(), context_.cluster.number, &pb::Peer::number) > 0)
      endpoint_.renew_calls_in_batches();
    if (!any_lost) return;
    home_.reset_backoff_after_a_loss();
    // The workers hear of the loss at different times, and each sends rays to the lost one until it
    // does. So each makes its own report.
    router_.report_loss();
  }

  void apply(const pb::JobList& list) {
    const KnownJobs::Changes changes = jobs_.apply(list);
    for (const JobId job : changes.closed) close(job);
    for (const JobId job : changes.expired) {
      keeper_.forget_job(job);
      link_.forget_job(job);
      stats_.forget(job_number(job));
    }
    stats_.keep_only(jobs_with_accounts(context_.cluster.live_workers.size()),
                     {list.open().data(), static_cast<size_t>(list.open_size())});
  }

  void close(JobId job) {
    loader_.forget_job(job);
    keeper_.close_job(job);
    image_writer_.close_job(job);
    folder_.forget(job);
  }

  void apply(const pb::Catalog& catalog) {
    for (const std::string& scene : scenes_.apply(catalog)) {
      storage_.sync().forget_scene(scene);
      broker_.unload(scene);
      replicators_.forget_scene(scene);
      link_.forget_scene(scene);
    }
  }

  void describe(pb::Heartbeat& heartbeat) {
    disk_health_.describe(heartbeat);
    charge_jobs();
    health_.describe(heartbeat);
    replicators_.describe(heartbeat, router_.congestion());
    pb::DiskUse& use = *heartbeat.mutable_disk_use();
    use.set_temporary(use.temporary() + bakes_.cached_bytes());
    for (const auto& [bytes, artist] : blobs_.charges().largest_accounts()) {
      heartbeat.add_charged_artists(artist);
      heartbeat.add_charged_bytes(bytes);
    }
    heartbeat.set_blob_changes(blobs_.changes());
    *heartbeat.mutable_library_mark() = marks_.mark();
    records_.describe(heartbeat);
    const std::string lack = store_trial_.trouble();
    heartbeat.set_lacks_the_store(!lack.empty());
    heartbeat.set_store_trouble(lack.empty() ? store_.trouble() : lack);
    heartbeat.set_cannot_read_store(store_.cannot_read());
    heartbeat.set_free_bytes(heartbeat.free_bytes() + partial_textures_.spare_bytes());
  }

  void report_all_jobs() {
    for (const JobId job : jobs_.all()) {
      if (jobs_.is_open(job)) {
        link_.touch_job(job);
      } else {
        link_.defer_job(job);
      }
    }
  }

  void on_film_change(JobId job) {
    // A file that could not be read at the start may bring back a job that is not known yet.
    if (keeper_.store().has_job(job)) jobs_.add_stored(job);
    link_.touch_job(job);
    if (keeper_.has_reached_a_goal(job)) link_.beat_now();
    scheduler_.commit_traced();
    rays_.wake();
  }

  void on_loader_change(JobId job) {
    link_.touch_job(job);
    review_tracing();
  }

  void charge_jobs() {
    stats_.charge(loader_.planned(), context_.runtime.now(), context_.runtime.usage(),
                  rays_.waits(), router_.messages_sent(), context_.endpoint.transport().troubles());
  }

  pb::JobReport report(JobId job) {
    pb::JobReport report;
    report.set_job(job);
    keeper_.describe(job, report);
    scheduler_.describe(job, report);
    image_writer_.describe(job, report);
    if (link_.awaits_first_plan() && loader_.is_planned(job_number(job)))
      keeper_.describe_duties(job, report);
    rays_.describe(job_number(job), report);
    loader_.describe(job, report);
    const bool is_traced = loader_.is_planned(job_number(job)) && !loader_.is_held(job_number(job));
    if (link_.wants_accounts() || !is_traced) stats_.describe(job_number(job), report);
    return report;
  }

  const WorkerOptions options_;
  BlobStore blobs_;
  Endpoint endpoint_;
  WorkerContext context_;
  JobStats stats_{options_.threads};
  BatchRouter router_;
  LeaderLink link_;
  WorkerStorage storage_;
  FilmKeeper keeper_;
  StoreTrial store_trial_{context_.runtime, options_.open_store, StoreTrial::Role::kWorker};
  StoreLink& store_ = store_trial_.watched_link();
  StoreReader store_reader_{context_.runtime, store_, [this](const Address& address) {
                              report_doubt(endpoint_, context_.cluster.leader, address);
                            }};
  PartialTextures partial_textures_;
  BlobWriter blob_writer_{context_, store_};
  ImageWriter image_writer_{context_, store_, keeper_.store(), [this](JobId job, bool is_last) {
                              link_.touch_job(job);
                              if (is_last) link_.beat_now();
                            }};
  PlannedScenes scenes_;
  SceneMemory memory_;
  Replicators replicators_;
  MemoryBroker broker_;
  JobLoader loader_;
  RayInbox inbox_;
  TileScheduler scheduler_;
  WorkStealer stealer_;
  Home home_;
  RayPlane rays_;
  PageServer page_server_;
  BakeService bakes_;
  DenoiseService denoising_;
  CellFolder folder_;
  Scrubber scrubber_;
  MarkKeeper marks_;
  RecordLog records_;
  DiskHealth disk_health_;
  Health health_;
  CallerWatch callers_{context_};

  KnownJobs jobs_;
  Lifetime lifetime_;
};

Worker::Worker(WorkerOptions options, Runtime& runtime, Transport& transport, Disk& disk)
    : parts_(std::make_unique<Parts>(std::move(options), runtime, transport, disk)) {}

Worker::~Worker() = default;

void Worker::hand_over(std::function<void()> done) { parts_->link().give_notice(std::move(done)); }

void Worker::say_goodbye(std::function<void()> on_heard) {
  parts_->link().say_goodbye(std::move(on_heard));
}

uint64_t Worker::queued_ray_bytes() const { return parts_->rays().queued_bytes(); }

}  // namespace ferry

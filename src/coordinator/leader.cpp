#include "coordinator/leader.h"

#include <fmt/format.h>

#include "coordinator/stored/store_choice.h"
#include "protocol/stages.h"

namespace ferry {
namespace {

// A state that has lost its second copy may have nowhere to be copied to. It is then recorded as it
// is, in the time that is left.
constexpr Duration kTimeToRecordArrears = 5s;
constexpr Duration kTimeToRecordLoneArrears = 2s;
constexpr Duration kTimeToMissTheOldWorkers = 8s;
constexpr size_t kPlansAtOnce = 32;
constexpr uint64_t kMaxPlanBacklog = 16 * kMegabyte;
constexpr Duration kPaddingPeriod = 10s;

// A farm keeps its kernel while a job of that kernel is unfinished, if this build can talk to that
// kernel's workers. Otherwise it adopts this build's, and any job of another kernel starts again.
FarmState load_farm(const CoordinatorOptions& options, Runtime& runtime,
                    const Election::Entries& entries) {
  pb::FarmRecord farm;
  farm.set_id(runtime.random());
  farm.set_next_job(1);
  for (const pb::FarmRecord& recorded : parse_records<pb::FarmRecord>(entries, FarmState::kKey))
    farm = recorded;
  const auto needs_the_kernel = [&](const auto& entry) {
    pb::JobRecord job;
    return entry.first.starts_with(Job::kPrefix) && job.ParseFromString(entry.second) &&
           job.ending() == pb::JobRecord::NONE && job.kernel() == farm.kernel();
  };
  FarmState state(farm);
  if (farm.protocol() != kProtocolVersion || std::ranges::none_of(entries, needs_the_kernel))
    state.adopt_kernel(options.kernel);
  state.set_store(choose_store(options, farm, entries));
  return state;
}

StoreCatalog open_catalog(const Runtime& runtime, const FarmState& farm, StoreLink& store) {
  store.open(farm.store());
  store.set_farm(farm.id());
  return StoreCatalog(runtime, farm.id(), farm.store().empty() ? nullptr : &store);
}

// Whether the answer to it tells a client that a change has been saved.
bool is_an_order(const pb::ApiRequest& request) {
  return request.has_submit() || request.has_cancel() || request.has_change() ||
         request.has_push() || request.has_remove() || request.has_tidy() ||
         request.has_change_worker();
}

// Whether an operator needs it to give up the workers that the farm is waiting for.
bool is_for_forgetting(const pb::ApiRequest& request) {
  return request.farm().only_workers() != 0 ||
         request.change_worker().action() == pb::WorkerChange::FORGET;
}

std::string describe_wait(const std::vector<WorkerNumber>& workers, const Membership& membership) {
  if (workers.empty()) return {};
  return fmt::format(
      "etcd has gone back in time, and only {} may have what it forgot; start those workers, or "
      "`ferry forget` them",
      membership.names_of(workers));
}

}  // namespace

Leader::Leader(const CoordinatorOptions& options, Runtime& runtime, Endpoint& endpoint,
               Election& election, Metadata& metadata, StoreLink& store, RecentCopies& recent,
               const Election::Entries& entries, std::function<void(Gathering)> on_gathered)
    : context_{options,
               runtime,
               endpoint,
               election,
               load_farm(options, runtime, entries),
               {runtime, election, entries},
               JobNumbers(runtime, entries),
               open_catalog(runtime, context_.farm, store),
               {runtime, context_.store, election, entries},
               {runtime, election, entries}},
      membership_(context_, entries, [this](WorkerNumber worker) { forget_worker(worker); }),
      recall_(context_, membership_, entries, std::move(on_gathered)),
      other_keepers_(context_, membership_, recall_, recent),
      directory_(context_, membership_),
      blob_gc_(context_, membership_, directory_,
               [this](const BlobId& id) { return board_.is_in_use(id); }),
      stray_records_(context_, entries),
      rollbacks_(context_, entries),
      library_(context_, membership_, directory_, entries),
      board_(context_, membership_, directory_, library_, entries, [this] { review_jobs_soon(); }),
      sequences_(context_, membership_, directory_, library_, board_, entries,
                 [this] { review_jobs_soon(); }),
      revocations_(context_, entries),
      inheritance_(context_, directory_, library_, entries),
      store_keeper_(context_, membership_, directory_, put_check_, entries),
      backup_maker_(context_, directory_, library_, board_, backup_check_, entries),
      takeover_(context_, entries),
      drainer_(context_, membership_, blob_copier_, record_copier_, library_, board_),
      api_(context_, membership_, directory_, library_, board_, sequences_, drainer_),
      elected_at_(runtime.now()) {
  membership_.count_last_copies_with(std::bind_front(&Drainer::count_last_copies_on, &drainer_));
  for (const auto& entry : library_.scenes()) {
    if (entry.second.is_shelved()) continue;
    for (const Holders& holders : entry.second.placement())
      membership_.add_vacancies_below(std::ranges::max(holders) + 1U);
  }
  Election::Writes farm = {{FarmState::kKey, context_.farm.serialized()}};
  context_.numbers.record_the_early(farm);
  context_.history.write(std::move(farm), [this] { farm_recorded_ = true; });
  outputs_choice_.emplace(context_, metadata, entries);
  runtime.after({}, lifetime_.guard([this] { load_jobs(); }));
}

void Leader::load_jobs() {
  if (!board_.load_some())
    return context_.runtime.after({}, lifetime_.guard([this] { load_jobs(); }));
  is_loaded_ = true;
  sequences_.adopt_jobs();
  backup_maker_.start();
  // Announce the new term. Workers that the last leader still answers would not look for another.
  for (const auto& entry : membership_.known()) send_plan(membership_[entry.second]);
  tick_later();
}

void Leader::tick_later() {
  context_.runtime.after(leader_tick(membership_.known().size()), lifetime_.guard([this] {
    tick_later();
    tick();
  }));
}

bool Leader::is_of_another_farm(const pb::Heartbeat& heartbeat) const {
  return heartbeat.farm() != 0 && heartbeat.farm() != context_.farm.id();
}

bool Leader::is_outranked_by(const pb::Heartbeat& heartbeat) const {
  if (is_of_another_farm(heartbeat)) return false;
  if (heartbeat.term() != context_.election.term())
    return heartbeat.term() > context_.election.term();
  return heartbeat.leadership() != leadership_;
}

pb::Envelope Leader::bare_plan(const pb::WorkerRecord& worker) const {
  pb::Envelope envelope;
  pb::Plan& plan = *envelope.mutable_plan();
  if (farm_recorded_) plan.set_farm(context_.farm.id());
  plan.set_term(context_.election.term());
  plan.set_leadership(leadership_);
  plan.set_incarnation(worker.incarnation());
  return envelope;
}

void Leader::hear(const Address& from, const pb::Heartbeat& heartbeat) {
  if (!is_loaded_) return;
  // A worker of the farm that has replaced this one may have been given the addresses of both.
  const uint64_t lineage = heartbeat.library_mark().farm();
  if (context_.claim.is_lost() && lineage != 0 && lineage != context_.lineage()) return;
  // Such a worker starts afresh when it learns whose leader this is, and joins then.
  if (is_of_another_farm(heartbeat)) return turn_away(from, heartbeat, "");
  if (is_successor(heartbeat) && !adopt_own_kernel()) return turn_away(from, heartbeat, "");
  Membership::Member* member = nullptr;
  try {
    member = membership_.hear(heartbeat);
  } catch (const BadInput& refusal) {
    context_.logbook.note_refusal(heartbeat.worker().name(), refusal.what());
    return turn_away(from, heartbeat, refusal.what());
  }
  // With no answer at all it would tell the standbys that this leader is cut off.
  if (member == nullptr) return turn_away(from, heartbeat, "");
  rollbacks_.hear(heartbeat);
  recall_.hear(static_cast<WorkerNumber>(member->record.number()), heartbeat);
  if (settled_ && !recall_.awaited_keepers().empty()) settled_ = false;

  // A plan that was sent before the last heartbeat, and has still not been applied, was lost.
  const bool in_term = heartbeat.term() == context_.election.term();
  const uint64_t applied = in_term ? heartbeat.revision() : 0;
  if (applied < member->expected) member->sent = applied;
  member->expected = member->sent;
  if (in_term && heartbeat.since() <= member->reported &&
      heartbeat.sequence() >= member->reported) {
    member->unreported_below = heartbeat.unreported_below();
    if (heartbeat.sequence() > member->reported) take_reports(*member, heartbeat);
  }
  for (const pb::Traffic& traffic : heartbeat.traffic()) {
    const auto scene = library_.scenes().find(traffic.scene());
    if (in_term && scene != library_.scenes().end())
      scene->second.hear(static_cast<WorkerNumber>(member->record.number()), traffic);
  }
  send_plan(*member);
}

// With no refusal the worker waits, and does not look for another leader.
void Leader::turn_away(const Address& from, const pb::Heartbeat& heartbeat,
                       const std::string& refusal) {
  pb::Envelope envelope = bare_plan(heartbeat.worker());
  envelope.mutable_plan()->set_refusal(refusal);
  envelope.mutable_plan()->set_farewell(heartbeat.goodbye());
  context_.endpoint.notify(from, std::move(envelope));
}

// Whether the worker has this build's kernel, and no worker is up that has the farm's.
bool Leader::is_successor(const pb::Heartbeat& heartbeat) const {
  return heartbeat.kernel() == context_.options.kernel &&
         heartbeat.kernel() != context_.farm.kernel() && membership_.up().empty();
}

// Nobody is left to finish the old kernel's jobs, so they must start again under the new one.
// Returns false while the old workers may still be on their way.
bool Leader::adopt_own_kernel() {
  if (!settled_ || context_.runtime.now() - last_staffed_ < kTimeToMissTheOldWorkers) return false;
  context_.runtime.warn("no worker has the farm's kernel, so the farm adopts this coordinator's");
  context_.farm.adopt_kernel(context_.options.kernel);
  context_.save_farm();
  board_.review_all();  // No plan may tell a new worker to trace an old job.
  return true;
}

void Leader::note_broken(const Address& peer) {
  for (const auto& [name, worker] : membership_.known()) {
    if (membership_[worker].record.address() == peer) membership_[worker].link_is_suspect = true;
  }
}

void Leader::take_reports(Membership::Member& member, const pb::Heartbeat& heartbeat) {
  const auto worker = static_cast<WorkerNumber>(member.record.number());
  member.reported = heartbeat.sequence();
  for (const pb::SceneReport& report : heartbeat.scenes()) {
    const auto scene = library_.scenes().find(report.scene());
    if (scene != library_.scenes().end() && heartbeat.revision() >= scene->second.first_revision())
      scene->second.hear(worker, report);
  }
  for (const pb::JobReport& report : heartbeat.jobs()) {
    tell_job(report.job(), [&](Job& job) {
      if (is_a_pilot(job_number(report.job()))) return job.hear_of_pilot(worker, report);
      if (is_a_training(job_number(report.job()))) return job.hear_of_training(worker, report);
      job.hear(worker, report);
      if (job.is_open() && job.image().is_for_the_store()) take_packs(worker, report);
    });
  }
}

void Leader::take_packs(WorkerNumber worker, const pb::JobReport& report) {
  if (report.store() != context_.farm.store()) return;
  const std::string folder = context_.store.keys().image(report.job());
  for (const std::string& pack : report.packs()) {
    if (!pack.starts_with(folder) || !StoreKeys::pack_at(pack)) continue;
    put_check_.check(worker, pack, std::nullopt, [this, id = report.job(), pack](bool is_believed) {
      if (!is_believed) return;
      tell_job(id, [&](Job& job) {
        if (StoredImage* stored = job.image().in_store()) stored->add(pack);
      });
    });
  }
}

// `id` is that of any stage. A job checks the ids of its earlier stages itself.
void Leader::tell_job(JobId id, const std::function<void(Job&)>& tell) {
  const auto job = board_.jobs().find(owner_of(job_number(id)));
  if (job == board_.jobs().end() || (is_a_frame(job_number(id)) && job->second.id() != id)) return;
  const bool may_have_been_done = job->second.may_be_done();
  tell(job->second);
  if (job->second.may_be_done() && !may_have_been_done) review_jobs_soon();
}

void Leader::forget_worker(WorkerNumber worker) {
  directory_.forget_worker(worker);
  for (auto& entry : library_.scenes()) entry.second.forget_worker(worker);
  for (auto& entry : board_.jobs()) entry.second.forget_worker(worker);
}

void Leader::serve(const pb::Request& request, const Endpoint::Respond& respond) {
  if (request.has_gateway()) {
    if (request.gateway().has_take_roll()) {
      other_keepers_.hear(request.gateway().take_roll());
      backup_check_.hear(request.gateway().take_roll());
      return respond(membership_.take_roll(request.gateway().take_roll()));
    }
    if (!may_answer()) return respond(error_response("it is waiting for the workers to report"));
    if (request.gateway().has_place_upload() || request.gateway().has_place_bake())
      last_upload_ = context_.runtime.now();
    return gateways_.serve(request.gateway(), respond);
  }
  if (request.has_doubt_stored()) {
    const std::string key = key_at(request.doubt_stored());
    if (const auto part = StoreKeys::part_at(key))
      context_.store.doubt(context_.store.keys().of(part->blob));
    for (const auto& entry : board_.open_jobs()) entry.second->doubt_pack(key);
    return respond({});
  }
  if (!request.has_locate_blobs()) throw BadInput("a leader does not answer such a call");
  directory_.serve(request.locate_blobs(), respond);
}

void Leader::handle(const pb::ApiRequest& request, const Reply& reply) {
  if (!wait_for_keepers_.empty()) {
    if (is_for_forgetting(request)) return api_.handle(request, reply);
    return reply.try_again(wait_for_keepers_);
  }
  if (!may_answer()) return reply.try_again("the new leader is waiting for the workers to report");
  if (recall_.expects_news()) return reply.try_again("it is taking back what etcd has forgotten");
  if (request.has_backups()) return reply.catching([&] { backups_.handle(request, reply); })();
  if (!is_an_order(request) && !request.has_change_backup()) return api_.handle(request, reply);
  if (context_.claim.is_lost())
    return reply.fail(pb::ApiResponse::FAILED, context_.claim.describe_loss());
  if (!inheritance_.is_settled()) return reply.try_again("the restored farm is listing its store");
  carry_out(request, context_.claim.fenced(reply, request.has_push()));
}

void Leader::carry_out(const pb::ApiRequest& request, const Reply& reply) {
  if (request.has_change_backup()) {
    revocations_.record();
    return reply.catching([&] { backups_.handle(request, reply); })();
  }
  api_.handle(request, Reply(lifetime_.guard([this, reply](pb::ApiResponse response) {
                if (response.status() != pb::ApiResponse::OK)
                  return reply.send(std::move(response));
                record_copier_.when_copied(
                    [reply, response = std::move(response)] { reply.send(response); });
              })));
}

void Leader::describe(pb::CoordinatorInfo& info) const {
  if (!may_answer() && wait_for_keepers_.empty()) return;
  *info.mutable_farm() = api_.describe_farm();
  info.set_farm_kernel(context_.farm.kernel());
  *info.mutable_logbook() = context_.logbook.pages();
  info.set_holdup(wait_for_keepers_);
}

// etcd may have forgotten counts and nothing else, of which the workers' marks give no sign. So
// every new leader first records the counts that the workers have.
bool Leader::may_answer() const { return settled_ && context_.runtime.now() >= arrears_due_; }

bool Leader::may_take_orders() const {
  return may_answer() && !recall_.expects_news() && !context_.claim.is_lost() &&
         inheritance_.is_settled();
}

bool Leader::settle() {
  // An etcd that has gone back in time may not know of every worker, and a restored one knows of
  // none.
  bool all_reported = !context_.farm.has_gone_back() && inheritance_.is_settled();
  for (const auto& entry : membership_.known()) {
    const Membership::Member& member = membership_[entry.second];
    const bool is_dead = member.is_gone && !member.rivalled_at;  // Or else it has only moved.
    all_reported = all_reported && ((member.is_up() && member.reported > 0) || is_dead);
  }
  const bool is_surveyed = library_.survey();
  if (!farm_recorded_ || !is_surveyed || other_keepers_.are_awaited() ||
      (!all_reported && context_.runtime.now() - elected_at_ < kLeastSilence))
    return false;
  recall_.review();
  if (recall_.expects_news()) return false;
  const bool was_waiting = !wait_for_keepers_.empty();
  wait_for_keepers_ = describe_wait(recall_.awaited_keepers(), membership_);
  if (!was_waiting && !wait_for_keepers_.empty()) context_.runtime.warn("{}", wait_for_keepers_);
  return wait_for_keepers_.empty();
}

// A tick reconciles each part with those above it in this table. Heartbeats wait while a review
// runs, so no review may visit every blob, or every tile of the finished jobs. Work of that size
// has a budget for each tick, and continues in the next.
//
// - membership decides which workers are up, in O(workers).
// - library decides regions' servers and copies, in O(traced scenes' regions) plus a budget.
// - jobs decides keepers and counts within a budget of tiles, and the lineup in O(open jobs), but
//   less often the more there are.
// - sequences makes and writes frames, in O(frames in hand).
// - storage expires, repairs and collects, within budgets, and at times in O(kept jobs).
//
// tests/simulator/leader_work_test.cpp holds a leader of the studio's size to these costs.
void Leader::tick() {
  store_keeper_.review_reach();
  membership_.set_needed_memory(library_.largest_geometry());
  membership_.review();
  if (!membership_.up().empty()) last_staffed_ = context_.runtime.now();
  context_.election.set_workers(membership_.count_heard(), membership_.count_in_touch());
  bool has_shrunk = false;
  if (membership_revision_ != membership_.revision()) has_shrunk = hang_up_on_the_lost();
  membership_revision_ = membership_.revision();
  if (!settled_) {
    // The first plan must have the jobs that are being traced, or the workers would stop them.
    if (!settle()) return;
    settled_ = true;
    arrears_due_ = context_.runtime.now() + kTimeToRecordArrears;
    library_.review();
    return review_jobs();
  }

  // When a worker dies, the others must know at once where its rays are to go. So the new servers
  // are sent before anything else is reviewed. The other reviews are separate callbacks, so that
  // the loop can serve its sockets in between.
  library_.review();
  if (has_shrunk) send_urgent_plans();
  context_.runtime.after({}, lifetime_.guard([this] {
    review_jobs();
    context_.runtime.after({}, lifetime_.guard([this] { review_storage(); }));
  }));
}

void Leader::review_jobs() {
  board_.review();
  if (!may_answer()) review_arrears();
  relieve_the_hindered();
  send_urgent_plans();
  if (may_take_orders()) sequences_.review();
}

// Only if etcd has gone back in time can a count have been shown that is not recorded.
void Leader::review_arrears() {
  const bool is_late = context_.runtime.now() >= arrears_due_ - kTimeToRecordLoneArrears &&
                       context_.farm.has_gone_back();
  bool has_any = false;
  for (const auto& [number, job] : board_.open_jobs()) {
    if (!job->has_arrears()) continue;
    has_any = true;
    if (is_late) job->accept_lone_arrears();
  }
  if (!has_any) arrears_due_ = {};
}

// Rays are routed by scene and not by job, so a worker that cannot trace one job is spared all.
void Leader::relieve_the_hindered() {
  std::map<WorkerNumber, std::string> hindered;
  for (const auto& [number, job] : board_.traced_jobs()) {
    for (const auto& [worker, trouble] : job->stalls().hindered())
      hindered[worker] = fmt::format("it gets nowhere with job {}: {}", number, trouble);
  }
  membership_.set_hindered(std::move(hindered));
}

// An artist waits for a job's start and for its end, so neither waits for the next tick.
void Leader::review_jobs_soon() {
  if (settled_) jobs_review_.start(context_.runtime, {}, [this] { review_jobs(); });
}

void Leader::review_storage() {
  rollbacks_.review();
  recall_.review();
  record_copier_.review();
  other_keepers_.review();
  renewal_.review();
  board_.restart_some();
  board_.review_storage(blob_copier_);
  shelf_.review();
  inheritance_.review();
  put_check_.review([this](JobId id) {
    const auto job = board_.jobs().find(job_number(id));
    const StoredImage* stored =
        job == board_.jobs().end() ? nullptr : job->second.image().in_store();
    return stored == nullptr ? 0 : stored->count_lacking();
  });
  store_keeper_.review(inheritance_.is_settled() && recall_.has_heard_the_store);
  blob_gc_.review();
  stray_records_.review();
  context_.clock.review();
  drainer_.review();
}

// Each callback sends to a bounded number of workers, and leaves the rest to the next.
void Leader::send_urgent_plans(size_t first) {
  const std::vector<WorkerNumber>& up = membership_.up();
  size_t next = first;
  for (size_t sent = 0; next < up.size() && sent < kPlansAtOnce; ++next) {
    if (membership_[up[next]].sent >= context_.plan.urgent_revision()) continue;
    send_plan(membership_[up[next]]);
    ++sent;
  }
  if (next < up.size())
    context_.runtime.after({}, lifetime_.guard([this, next] { send_urgent_plans(next); }));
}

// Closes the connections to workers that have gone down or restarted. Returns true if there were
// any.
bool Leader::hang_up_on_the_lost() {
  const size_t lost_count = std::erase_if(in_touch_, [&](const auto& entry) {
    const bool lost = !membership_.is_up(entry.first) ||
                      membership_[entry.first].record.session() != entry.second.second;
    if (lost) context_.endpoint.hang_up(entry.second.first);
    return lost;
  });
  for (const WorkerNumber worker : membership_.up()) {
    in_touch_[worker] = {membership_[worker].record.address(),
                         membership_[worker].record.session()};
  }
  return lost_count > 0;
}

void Leader::send_plan(Membership::Member& member) {
  const Address& address = member.record.address();
  if (context_.endpoint.transport().backlog(address) > kMaxPlanBacklog) return;
  pb::Envelope envelope = bare_plan(member.record);
  pb::Plan& plan = *envelope.mutable_plan();
  plan.set_acknowledged(member.reported);
  // Uploads go by the gateways' links, so this one might never show that large packets are dropped.
  const bool is_due_a_test = last_upload_ - member.last_padded >= kPaddingPeriod;
  if (member.link_is_suspect || is_due_a_test) {
    plan.mutable_padding()->resize(kPaddingBytes);
    member.last_padded = context_.runtime.now();
  }
  plan.set_farewell(member.said_goodbye);
  plan.set_may_go(settled_ && member.may_go());
  if (member.quarantine) {
    for (const auto& entry : member.quarantine->accusers) plan.add_accusers(entry.first);
  }
  if (settled_ && member.recorded && member.sent < context_.plan.revision()) {
    const auto worker = static_cast<WorkerNumber>(member.record.number());
    const uint64_t since = std::exchange(member.sent, context_.plan.revision());
    plan.set_since(since);
    plan.set_revision(context_.plan.revision());
    plan.set_number(worker);
    if (since == 0) plan.set_store(context_.farm.store());
    plan.set_session(member.record.session());
    if (membership_.revision() > since) {
      // On the wire, an encoded message is the same as the message.
      plan.GetReflection()->MutableUnknownFields(&plan)->AddLengthDelimited(
          pb::Plan::kLiveWorkersFieldNumber, membership_.encoded_live_workers(since));
    }
    rollbacks_.add_to_plan(since, plan);
    library_.add_to_plan(worker, since, plan);
    board_.add_to_plan(worker, since, plan);
  }
  context_.endpoint.notify(address, std::move(envelope));
}

}  // namespace ferry

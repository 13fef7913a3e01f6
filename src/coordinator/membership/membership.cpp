#include "coordinator/membership/membership.h"

#include <fmt/format.h>

namespace ferry {
namespace {

constexpr size_t kWorkersNamed = 8;

}  // namespace

pb::Response Membership::take_roll(const pb::TakeRoll& roll) {
  chores_.hear(roll, context_.runtime.now());
  if (!roll.silent().empty()) review_chores();
  pb::Response response;
  pb::GatewayAnswer& answer = *response.mutable_gateway();
  answer.set_farm(context_.farm.id());
  if (context_.farm.store_is_marked()) answer.set_store(context_.farm.store());
  for (const auto& [name, worker] : numbers_) {
    const Member& member = members_[worker];
    if (member.is_up()) answer.add_sources(member.record.address());
  }
  return response;
}

void Membership::begin_departure(Member& member) {
  member.needed_for.reset();
  member.departure = context_.store.begin_look();
}

std::vector<WorkerNumber> Membership::departing() const {
  std::vector<WorkerNumber> workers;
  std::ranges::copy_if(up_, std::back_inserter(workers),
                       std::bind_front(&Membership::is_departing, this));
  return workers;
}

void Membership::set_needed_for(WorkerNumber worker, std::string need) {
  Member& member = members_[worker];
  if (member.may_go() != need.empty() && (member.record.draining() || member.has_notice)) {
    context_.runtime.info("worker {} is {}", LogField("worker", member.record.name()),
                          LogField("state", need.empty() ? "drained" : "draining"));
  }
  member.needed_for = std::move(need);
}

void Membership::set_hindered(const std::map<WorkerNumber, std::string>& workers) {
  for (Member& member : members_) member.hindrance.clear();
  for (const auto& [worker, why] : workers) members_[worker].hindrance = why;
}

// A full disk may soon have room, and a worker that was stopped may be restarting, like one that
// was killed.
bool Membership::may_inherit_soon(const Member& member) const {
  if (member.is_released || (member.has_notice && detector_.seems_to_run(member))) return false;
  return (member.is_up() && !member.has_notice) ||
         is_briefly_down(static_cast<WorkerNumber>(member.record.number()));
}

// The rest must be enough to take new work, and have the memory for the largest scene.
bool Membership::can_spare_the_lagging() const {
  if (std::ranges::none_of(members_, &Member::lags) || needs_the_draining_ ||
      context_.disks.keeps_the_draining())
    return false;
  std::vector<WorkerNumber> rest;
  std::vector<WorkerNumber> lagging;
  uint64_t memory = 0;
  for (const Member& member : members_) {
    if (member.lags()) lagging.push_back(member.number());
    if (!member.can_inherit() || member.quarantine || member.record.draining()) continue;
    memory += member.budget().scene;
    if (!context_.disks.is_out_of_room(member.number())) rest.push_back(member.number());
  }
  if (rest.size() <= lagging.size() || memory < needed_memory_) return false;
  if (spans_domains(rest)) return true;
  lagging.push_back(rest.front());
  return !spans_domains(lagging);
}

// A new verdict is looked at before it takes effect, so that no last copy is ever out of reach.
void Membership::review_recalls(bool is_due) {
  is_due |=
      recalls_reviewed_at_ != revision_ || std::ranges::any_of(members_, [](const Member& one) {
        return one.quarantine && !one.quarantine->is_counted();
      });
  if (!is_due) return;
  recalls_reviewed_at_ = revision_;
  for (Member& member : members_) {
    if (!member.quarantine) continue;
    const bool can_hand_over = detector_.seems_to_run(member) && cuts_.has_an_heir(member);
    member.quarantine->note_last_copies(can_hand_over ? count_last_copies_(member.number()) : 0,
                                        last_review_);
  }
  cuts_.review_heirs();
}

// What the farm can spare depends on who is up, so that is judged first. Returns true if anything
// has changed but why some worker is down.
bool Membership::judge_all() {
  Circumstances farm{.now = last_review_};
  size_t crashing = 0;
  bool has_drains = false;
  const auto judge_one = [&](Member& member) {
    const bool was_up = member.is_up();
    farm.silence_limit = detector_.silence_limit(member);
    member.standing = judge(member, farm);
    if (member.keeps_crashing(farm.now)) ++crashing;
    has_drains |= member.record.draining();
    if (member.is_up() == was_up) return;
    context_.runtime.info("worker {} is {}", LogField("worker", member.record.name()),
                          LogField("state", was_up ? "down" : "up"));
    if (!was_up) return;
    member.down_since = farm.now;
    if (!member.is_straggler) speeds_.forget(static_cast<WorkerNumber>(member.record.number()));
  };
  for (Member& member : members_) {
    if (!member.lags()) judge_one(member);
  }
  farm.spares_the_lagging = can_spare_the_lagging();
  for (Member& member : members_) {
    if (member.lags()) judge_one(member);
  }
  farm.silence_limit = kMostSilence;
  // A new worker may come at any moment. Only a farm with a store has no need to wait for one.
  farm.has_an_heir =
      !has_a_store() ||
      std::ranges::any_of(members_, std::bind_front(&Membership::may_inherit_soon, this));
  farm.spares_the_draining = has_drains && !needs_the_draining_ && can_spare([&](WorkerNumber one) {
                               return members_[one].record.draining();
                             });
  // To relieve most of the farm would only overload the rest.
  farm.spares_the_crashing = 2 * crashing <= numbers_.size();
  bool has_changed = false;
  for (Member& member : members_) {
    if (member.is_up()) member.standing = judge(member, farm);
    Standing& listed = traits_[member.record.number()].standing;
    has_changed |=
        listed != member.standing && std::max(listed, member.standing) >= Standing::kLeaving;
    const auto before = std::pair(listed == Standing::kLeaving, member.is_released);
    listed = member.standing;
    if (detector_.seems_to_run(member)) member.is_released = member.has_notice && !farm.has_an_heir;
    // A store may come back from an outage without what was seen in it before.
    if (std::pair(listed == Standing::kLeaving, member.is_released) != before ||
        (member.is_released && context_.store.link().cannot_list()))
      begin_departure(member);
  }
  return has_changed;
}

void Membership::review() {
  last_review_ = context_.runtime.now();
  detector_.review();
  cuts_.review(detector_.allowance());
  const bool is_upkeep_due = last_review_ >= next_upkeep_;
  if (is_upkeep_due) {
    next_upkeep_ = last_review_ + kUpkeepPeriod / kLeaderTick * leader_tick(up_.size());
    lags_.review(detector_.allowance() > Duration{});
    review_speeds();
    review_chores();
  }
  review_recalls(is_upkeep_due);

  if (store_is_out_of_reach_ != context_.store.is_out_of_reach) ++copies_revision_;
  store_is_out_of_reach_ = context_.store.is_out_of_reach;
  const Spread of_the_stored = spread_of_the_stored();
  store_works_ = has_a_store() && !store_is_out_of_reach_ && !context_.store.is_failing;
  if (of_the_stored != spread_of_the_stored()) ++copies_revision_;

  bool has_changed = judge_all() || live_workers_changed_;
  has_changed |= context_.disks.review_refusals();
  live_workers_changed_ = false;
  review_absences();
  if (has_changed) list_by_standing();

  // A lone worker may only be the first to come back after a power loss or a partition.
  if (writable_.size() != 1) last_not_alone_ = last_review_;
  const Duration patience = has_a_store() ? kLeastSilence : kMostSilence;
  const bool alone =
      writable_.size() == 1 && (numbers_.size() <= 2 || last_review_ - last_not_alone_ >= patience);
  has_changed |= alone != (copies_ == 1);
  copies_ = alone ? 1 : 2;

  // The end of a drain is news for the workers, but changes nothing about whose copies count.
  const auto has_drain_news = [](const Member& member) {
    return member.listing && member.listing->drained() != member.is_drained();
  };
  if (!has_changed && std::ranges::none_of(members_, has_drain_news)) return;
  if (has_changed) ++copies_revision_;
  revision_ = context_.plan.stamp_urgent();
  list_live_workers();
  encode_listings();
}

void Membership::list_by_standing() {
  const auto those = [&](Standing least, Standing most) {
    std::vector<WorkerNumber> workers;
    for (uint32_t worker = 0; worker < traits_.size(); ++worker) {
      if (standing(worker) >= least && standing(worker) <= most)
        workers.push_back(static_cast<WorkerNumber>(worker));
    }
    return workers;
  };
  up_ = those(Standing::kLeaving, Standing::kWorking);
  leaving_ = those(Standing::kLeaving, Standing::kLeaving);
  writable_ = those(Standing::kRelieved, Standing::kWorking);
  homes_ = those(Standing::kWorking, Standing::kWorking);
  if (homes_.empty()) homes_ = writable_;
  context_.disks.set_writers(writable_);
  list_domains();
  const auto size_of = [&](WorkerNumber worker) {
    return static_cast<double>(members_[worker].record.memory()) + 1;
  };
  ring_ = Ring(writable_, up_, size_of, std::bind_front(&Membership::are_apart, this));
}

void Membership::list_domains() {
  traits_.resize(members_.size());
  std::map<std::string_view, uint32_t> domains;
  for (uint32_t worker = 0; worker < members_.size(); ++worker)
    traits_[worker].domain =
        domains.emplace(members_[worker].record.domain(), worker).first->second;
  std::set<uint32_t> writing;
  for (const WorkerNumber worker : writable_) {
    if (!context_.disks.is_out_of_room(worker)) writing.insert(traits_[worker].domain);
  }
  domains_ = min<size_t>(writing.size(), CopySet::kMost);
  conceded_ = context_.disks.concession().value_or(Spread{CopySet::kMost});
  knows_domains_ = std::ranges::any_of(numbers_, [&](const auto& entry) {
    return traits_[entry.second].domain != traits_[numbers_.begin()->second].domain;
  });
}

void Membership::review_absences() {
  size_t briefly_down = 0;
  size_t worth_awaiting = 0;
  unreported_below_ = unreported_by_survivors_ = 0;
  has_notices_ = false;
  for (Member& member : members_) {
    const auto worker = static_cast<WorkerNumber>(member.record.number());
    const bool is_awaited = is_briefly_down(worker);
    if (is_awaited) ++briefly_down;
    const bool may_return = is_worth_awaiting(worker);
    if (may_return) ++worth_awaiting;
    if (member.is_up() || (is_awaited && member.reported == 0))
      unreported_below_ = max(unreported_below_, member.unreported_below);
    if (member.is_up() ? member.is_a_survivor() : may_return && member.is_unheard())
      unreported_by_survivors_ = max(unreported_by_survivors_, member.unreported_below);

    const bool is_leaving = member.standing == Standing::kLeaving;
    has_notices_ |= is_leaving && member.has_notice;
    const bool is_lost = !member.is_up() && !may_return && member.recorded;
    const bool is_given_up =
        is_lost || (is_leaving && !member.has_notice) || member.keeps_crashing(last_review_);
    if (is_given_up && !member.is_given_up && !member.record.forgotten())
      last_loss_ = ++copies_revision_;
    member.is_given_up = is_given_up;
  }
  if (briefly_down < briefly_down_ || worth_awaiting < worth_awaiting_) ++copies_revision_;
  briefly_down_ = briefly_down;
  worth_awaiting_ = worth_awaiting;
}

void Membership::review_chores() {
  const bool store_works = has_a_store() && context_.store.link().trouble().empty();
  if (chores_.review(members_, store_works, last_review_)) ++copies_revision_;
}

void Membership::review_speeds() {
  for (const WorkerNumber worker : speeds_.review(last_review_, needed_memory_)) {
    context_.runtime.warn("worker {} is slow, and is relieved of its work",
                          LogField("worker", members_[worker].record.name()));
  }
  for (Member& member : members_) {
    const auto worker = static_cast<WorkerNumber>(member.record.number());
    member.is_straggler = speeds_.is_straggler(worker, last_review_);
    traits_[worker].speed = speeds_.weight(worker);
  }
}

bool Membership::spans_domains(std::span<const WorkerNumber> workers) const {
  return std::ranges::any_of(workers, [&](WorkerNumber worker) {
    return members_[worker].record.domain() != members_[workers[0]].record.domain();
  });
}

bool Membership::can_spare(const std::function<bool(WorkerNumber)>& is_spared) const {
  if (context_.disks.keeps_the_draining()) return false;
  std::vector<WorkerNumber> all;
  std::set<std::string_view> losers;  // The domains of those that would go.
  for (const Member& member : members_) {
    const auto worker = static_cast<WorkerNumber>(member.record.number());
    if (member.is_up() && !member.has_notice) all.push_back(worker);
    if (member.is_up() && is_spared(worker)) losers.insert(member.record.domain());
  }
  const auto is_full = [&](WorkerNumber one) {
    return members_[one].cannot_write || context_.disks.is_out_of_room(one);
  };
  std::erase_if(all, [&](WorkerNumber one) {
    return is_full(one) && !losers.contains(members_[one].record.domain());
  });
  std::vector<WorkerNumber> rest = all;
  std::erase_if(rest, [&](WorkerNumber one) { return is_spared(one) || is_full(one); });
  return rest.size() >= 2 && spans_domains(rest) == spans_domains(all);
}

void Membership::list_live_workers() {
  for (Member& member : members_) {
    const pb::WorkerRecord& record = member.record;
    std::optional<pb::Peer>& listing = member.listing;
    const bool relays =
        !member.has_notice && !member.is_straggler && !member.quarantine && !member.is_drained();
    const bool relieved = member.quarantine || is_relieved(member.number());
    const bool is_current = listing && listing->session() == record.session() &&
                            listing->drained() == member.is_drained() &&
                            listing->is_no_relay() != relays && listing->is_relieved() == relieved;
    if (member.is_up() ? is_current : !listing) continue;
    member.listing_revision = revision_;
    listing.reset();
    if (!member.is_up()) continue;
    listing.emplace().set_number(record.number());
    listing->set_address(record.address());
    listing->set_session(record.session());
    listing->set_drained(member.is_drained());
    listing->set_is_no_relay(!relays);
    listing->set_is_relieved(relieved);
  }
}

size_t Membership::count_heard() const {
  return std::ranges::count_if(members_, [&](const Member& member) {
    return member.was_ever_led &&
           last_review_ - member.last_heard < detector_.silence_limit(member);
  });
}

size_t Membership::count_in_touch() const {
  return std::ranges::count_if(members_, [&](const Member& member) {
    return !member.is_unheard() &&
           last_review_ - member.last_in_touch < detector_.silence_limit(member);
  });
}

std::string Membership::describe_lack_of_room() const {
  if (can_take_new_data() || !has_enough_writers()) return {};
  if (conceded_.copies == 1) return "only one disk has room; free some on another, or add a worker";
  if (!spans_domains(writable_)) return {};
  return "only one failure domain has room; free some in another, or add a worker there";
}

std::string Membership::describe_lack_of_writers() const {
  return up_.empty() ? "no worker is up" : "no worker is up that can write to its disk";
}

void Membership::require_writers() const {
  if (can_take_new_data()) return;
  constexpr const char* kTooFew = "too few workers are up that can write to their disks";
  if (!has_enough_writers()) throw RefusedForNow("{}", kTooFew);
  if (const std::string lack = describe_lack_of_room(); !lack.empty())
    throw RefusedForNow("{}: {}", kTooFew, lack);
  throw RefusedForNow(
      "{}: all are in the failure domain {}; start one in another, or `ferry forget` those that "
      "have left",
      kTooFew, members_[writable_[0]].record.domain());
}

bool Membership::is_briefly_down(WorkerNumber worker, Duration time) const {
  const Member& member = members_[worker];
  return !member.is_up() && !member.record.draining() && !member.record.forgotten() &&
         context_.runtime.now() - member.down_since < time;
}

std::string Membership::names_of(std::span<const WorkerNumber> workers) const {
  std::vector<std::string_view> names;
  for (const WorkerNumber worker : workers.first(min(workers.size(), kWorkersNamed)))
    names.push_back(members_[worker].record.name());
  const size_t rest = workers.size() - names.size();
  return fmt::format("{}{}", fmt::join(names, ", "),
                     rest > 0 ? fmt::format(" and {} more", rest) : "");
}

bool Membership::is_worth_awaiting(WorkerNumber worker, bool had_the_copy) const {
  if (!is_briefly_down(worker)) return false;
  const Member& member = members_[worker];
  if (member.is_unheard()) {
    // While most are silent but have their ports open, it is the leader that is slow to hear them.
    const bool is_missed = has_survivors_ && (member.is_gone || 2 * up_.size() >= numbers_.size());
    return !is_missed || last_review_ - member.down_since < kLeastSilence;
  }
  had_the_copy |= !member.recorded;  // It has just restarted, and has yet to report.
  const Instant gone_since = member.quarantine ? member.down_since : member.last_heard;
  return had_the_copy && last_review_ - gone_since < kRestartTime;
}

uint32_t Membership::copies_among(std::span<const WorkerNumber> workers) const {
  return independent(workers, most_copies(), [](WorkerNumber) { return true; }).size();
}

uint32_t Membership::staying_copies_among(std::span<const WorkerNumber> workers,
                                          std::optional<Spread> kept) const {
  return independent(workers, most_copies(), std::bind_front(&Membership::is_staying, this), kept)
      .size();
}

uint64_t Membership::state_hash(WorkerNumber worker) const {
  uint64_t state = is_up(worker) ? static_cast<uint64_t>(standing(worker)) : 0;
  for (const bool flag :
       {is_briefly_down(worker), is_worth_awaiting(worker), members_[worker].record.forgotten(),
        reaches_the_store(worker), members_[worker].cannot_read_store})
    state = 2 * state + (flag ? 1 : 0);
  const Spread stored = spread_of_the_stored();
  if (stored != spread()) state = hash_of(state, stored.copies, stored.domains);
  return hash_of(state, traits_[worker].domain, min<size_t>(domains_, most_copies()),
                 wanted_copies());
}

// Encoded messages that are laid end to end are read as one, which has all their entries.
void Membership::encode_listings() {
  std::map<uint64_t, std::string> by_revision;
  for (const Member& member : members_) {
    pb::LiveWorkers entry;
    if (member.listing) {
      *entry.add_peers() = *member.listing;
    } else {
      entry.add_gone(member.record.number());
    }
    entry.AppendToString(&by_revision[member.listing_revision]);
  }
  listings_.clear();
  listings_since_.clear();
  for (const auto& [revision, entries] : by_revision) {
    listings_since_[revision] = listings_.size();
    listings_ += entries;
  }
}

std::string Membership::encoded_live_workers(uint64_t since) const {
  const auto first = listings_since_.upper_bound(since);
  return first == listings_since_.end() ? "" : listings_.substr(first->second);
}

pb::WorkerInfo Membership::info(WorkerNumber worker) const {
  const Member& member = members_[worker];
  pb::WorkerInfo info;
  info.set_name(member.record.name());
  info.set_domain(member.record.domain());
  info.set_address(member.record.address());
  info.set_up(member.is_up());
  info.set_memory(member.record.memory());
  info.set_threads(member.record.threads());
  if (!is_spared(worker, Chore::kGateway)) info.set_denoisers(member.record.denoisers());
  info.set_reaches_no_gateway(member.is_up() && chores_.reaches_no_gateway(member));
  info.set_free_bytes(context_.disks[worker].free);
  *info.mutable_disk_use() = member.disk_use;
  info.set_slow(is_relieved(worker) || (member.is_up() && member.lags()));
  if (member.quarantine && (member.is_up() || member.standing == Standing::kQuarantined))
    info.set_quarantine(member.quarantine->cause);
  info.set_speed(speed(worker));
  info.set_cannot_write(member.cannot_write);
  if (seems_to_run(worker)) {
    info.set_disk_wait_s(seconds(member.recent_disk_wait));
    info.set_disk_hangs(member.disk_hangs);
  }
  info.set_clock_offset(member.clock_offset);
  *info.mutable_metrics() = member.metrics;
  info.set_version(member.record.version());
  info.set_draining(member.record.draining());
  info.set_drained(member.is_drained());
  if (member.is_up() && member.record.draining()) {
    info.set_still_needed(is_staying(worker)
                              ? "too few other workers are up, or have room"
                              : member.needed_for.value_or("its drain has just begun"));
  }
  info.set_trouble(trouble_of(member, last_review_));
  if (info.trouble().empty() && info.reaches_no_gateway())
    info.set_trouble("it reaches no gateway");
  return info;
}

}  // namespace ferry

// How workers enter and leave the membership, and how their records are kept. membership.cpp judges
// the workers that are in it.
#include <fmt/format.h>

#include "coordinator/membership/membership.h"

namespace ferry {
namespace {

constexpr size_t kRememberedIncarnations = 8;
constexpr size_t kMaxRecordBytes = 1024;

}  // namespace

Membership::Membership(LeaderContext& context, const Election::Entries& entries,
                       std::function<void(WorkerNumber)> on_restart)
    : context_(context),
      on_restart_(std::move(on_restart)),
      last_not_alone_(context.runtime.now()),
      last_review_(context.runtime.now()) {
  for (const pb::WorkerRecord& record : parse_records<pb::WorkerRecord>(entries, kPrefix)) {
    if (record.number() < members_.size() || record.number() >= kMaxWorkers) continue;
    add_vacancies_below(record.number());
    if (!record.forgotten()) numbers_[record.name()] = static_cast<WorkerNumber>(record.number());
    members_.push_back({.record = record, .recorded = true, .down_since = last_review_});
  }
  list_domains();
}

void Membership::add_vacancies_below(uint32_t number) {
  while (members_.size() < number) {
    pb::WorkerRecord& record = members_.emplace_back().record;
    record.set_number(static_cast<uint32_t>(members_.size() - 1));
    record.set_forgotten(true);
    traits_.resize(members_.size());
  }
}

Membership::Member* Membership::hear(const pb::Heartbeat& heartbeat) {
  const pb::WorkerRecord& claimed = heartbeat.worker();
  if (heartbeat.kernel() != context_.farm.kernel()) {
    throw BadInput(
        "its probe renders as {:016x} and the farm's as {:016x}, so its images would differ; "
        "run the same version of Ferry on every machine",
        heartbeat.kernel(), context_.farm.kernel());
  }
  if (claimed.threads() == 0) throw BadInput("it has no threads");
  if (claimed.incarnation() == 0) throw BadInput("it has drawn no incarnation");
  if (claimed.ByteSizeLong() > kMaxRecordBytes || heartbeat.machine().size() > kMaxRecordBytes)
    throw BadInput("its name or domain is too long");
  const auto known = numbers_.find(claimed.name());
  if (known == numbers_.end() && heartbeat.goodbye()) return nullptr;
  const WorkerNumber number = known != numbers_.end() ? known->second : enroll(claimed.name());

  Member& member = members_[number];
  const Instant now = context_.runtime.now();
  if (claimed.incarnation() != member.record.incarnation()) {
    // If two processes run under one name, the first keeps it.
    const bool is_rival = claimed.address() != member.record.address() && !member.said_goodbye;
    const bool is_over = std::ranges::count(member.former_incarnations, claimed.incarnation()) > 0;
    if ((is_rival || is_over) && keeps_its_name(member)) {
      if (is_rival) note_rival(member, claimed.address());
      return nullptr;
    }
    member.rivalled_at.reset();
    admit(member, claimed);
  }
  member.machine = heartbeat.machine().empty() ? claimed.address() : heartbeat.machine();
  member.volume = heartbeat.volume();
  detector_.hear(member, heartbeat);
  cuts_.hear(member, heartbeat);
  lags_.hear(number, heartbeat);
  context_.disks.hear(number, heartbeat);
  member.blob_changes = heartbeat.blob_changes();
  member.disk_use = heartbeat.disk_use();
  member.charged_bytes.clear();
  for (int i = 0; i < min(heartbeat.charged_artists_size(), heartbeat.charged_bytes_size()); ++i)
    member.charged_bytes[heartbeat.charged_artists(i)] = heartbeat.charged_bytes(i);
  member.cannot_write = heartbeat.cannot_write();
  member.has_unreadable_tiles = heartbeat.has_unreadable_tiles();
  const bool puts_astray = now < member.puts_astray_until;
  std::string_view store_trouble = heartbeat.store_trouble();
  if (puts_astray)
    store_trouble =
        "the leader does not find what a worker has put, so their mounts or AWS_ENDPOINT_URL may "
        "differ";
  if (member.store_trouble.empty() != store_trouble.empty() ||
      member.cannot_read_store != heartbeat.cannot_read_store())
    ++copies_revision_;
  member.cannot_read_store = heartbeat.cannot_read_store();
  member.lacks_the_store = heartbeat.lacks_the_store() || puts_astray;
  member.store_trouble = fmt::format("{:.500}", store_trouble);
  member.metrics = heartbeat.metrics();
  member.clock_offset = heartbeat.unix_seconds() - context_.runtime.unix_seconds();
  speeds_.hear(number, heartbeat, now);
  if (heartbeat.has_notice() && !member.has_notice && !member.is_drained()) {
    member.has_notice = true;
    begin_departure(member);
  }
  member.was_ever_led = heartbeat.term() != 0;
  has_survivors_ |= member.is_a_survivor();
  return &member;
}

// A new leader gives the recorded process time to be heard, unless a probe finds it gone.
bool Membership::keeps_its_name(const Member& member) const {
  const Instant now = context_.runtime.now();
  if (!member.is_unheard()) return now - member.last_heard < detector_.silence_limit(member);
  return !member.record.forgotten() && !member.is_gone && now - member.down_since < kLeastSilence;
}

// A worker that has moved is a rival too, but only until its old self has been silent for long.
void Membership::note_rival(Member& member, const std::string& address) {
  if (!member.rivalled_at) member.rivalled_at = context_.runtime.now();
  if (member.last_heard - *member.rivalled_at < kCallTimeout) return;
  member.rivalled_at.reset();
  context_.logbook.note_refusal(
      member.record.name(),
      fmt::format("it is at {}, and the one at {} has that name", address, member.record.address()),
      address);
}

WorkerNumber Membership::enroll(const std::string& name) {
  const auto vacant = std::ranges::find_if(
      members_, [](const Member& member) { return member.record.forgotten(); });
  const auto number = static_cast<WorkerNumber>(vacant - members_.begin());
  if (number >= kMaxWorkers)
    throw BadInput("the farm already knows {} workers; `ferry forget` those that have left",
                   kMaxWorkers);
  if (number == members_.size()) members_.emplace_back().record.set_number(number);
  traits_.resize(members_.size());
  members_[number].record.set_version(next_version());
  return numbers_[name] = number;
}

uint32_t Membership::next_version() const {
  uint32_t highest = 0;
  for (const Member& member : members_) highest = max(highest, member.record.version());
  return highest + 1;
}

void Membership::admit(Member& member, const pb::WorkerRecord& claimed) {
  pb::WorkerRecord& record = member.record;
  if (member.former_incarnations.size() == kRememberedIncarnations)
    member.former_incarnations.clear();
  member.former_incarnations.push_back(record.incarnation());
  const Instant now = context_.runtime.now();
  if (now - member.last_restart >= kReliefTime) member.quick_restarts = 0;
  member.quick_restarts = record.incarnation() == 0 ? 0 : member.quick_restarts + 1;
  member.last_restart = now;
  record.set_name(claimed.name());
  record.set_domain(claimed.domain());
  record.set_address(claimed.address());
  record.set_memory(claimed.memory());
  record.set_threads(claimed.threads());
  record.set_denoisers(claimed.denoisers());
  record.set_incarnation(claimed.incarnation());
  record.set_session(record.session() + 1);
  record.set_forgotten(false);
  member.recorded = member.said_goodbye = member.has_notice = member.is_released = false;
  member.reported = member.sent = member.expected = 0;
  member.unreported_below = unreported_below_ = ~0U;
  member.puts_astray_until = {};
  member.unreachable.clear();
  member.quarantine.reset();
  member.needed_for.reset();
  live_workers_changed_ = true;
  const auto number = static_cast<WorkerNumber>(record.number());
  speeds_.forget(number);
  lags_.forget(number);
  on_restart_(number);
  save(member);
}

void Membership::save(const Member& member) {
  const pb::WorkerRecord& record = member.record;
  context_.history.write_uncopied({{record_key(record.number()), record.SerializeAsString()}},
                                  [this, number = record.number(), session = record.session()] {
                                    members_[number].recorded =
                                        members_[number].record.session() == session;
                                  });
}

void Membership::set_draining(WorkerNumber worker, bool draining) {
  Member& member = members_[worker];
  member.record.set_draining(draining);
  member.record.set_version(next_version());
  context_.history.write({{record_key(worker), member.record.SerializeAsString()}});
  review();
}

void Membership::forget(WorkerNumber worker) {
  Member& member = members_[worker];
  FERRY_ASSERT(!seems_to_run(worker));
  numbers_.erase(member.record.name());
  member.record.set_forgotten(true);
  member.record.set_draining(false);
  member.record.clear_incarnation();
  member.last_heard = member.last_in_touch = {};
  member.former_incarnations.clear();
  member.unreachable.clear();
  member.quarantine.reset();
  live_workers_changed_ = true;
  context_.history.write({{record_key(worker), member.record.SerializeAsString()}});
}

}  // namespace ferry

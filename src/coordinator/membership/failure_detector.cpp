#include "coordinator/membership/failure_detector.h"

#include <algorithm>
#include <set>

namespace ferry {
namespace {

// A review that comes this long after the last shows that the leader itself was paused.
constexpr Duration kLateReview = 250ms;
constexpr int kProbesPerReview = 32;
constexpr size_t kMaxAccusers = 4;
constexpr int kTimesTheMedianWait = 4;

}  // namespace

void FailureDetector::hear(Member& member, const pb::Heartbeat& heartbeat) {
  const Instant now = context_.runtime.now();
  const Duration silence = now - member.last_heard;
  if (member.probed && !member.is_gone && 2 * silence > kLeastSilence &&
      silence <= 2 * silence_limit_ &&
      (silence >= member.long_silence || now - member.long_silence_ended > kMostSilence / 2)) {
    member.long_silence = silence;
    member.long_silence_ended = now;
  }
  member.last_heard = now;
  member.probed = member.is_gone = false;
  member.said_goodbye |= heartbeat.goodbye();
  if (heartbeat.term() == context_.election.term())
    member.last_in_touch = std::max(member.last_in_touch, now - 1ms * heartbeat.unled_ms());
  if (1ms * heartbeat.unled_ms() < kProbeAfter) member.link_is_suspect = false;
  member.disk_wait = 1ms * heartbeat.disk_wait_ms();
  member.recent_disk_wait = 1ms * heartbeat.recent_disk_wait_ms();
  member.disk_rests = heartbeat.disk_rests();
  member.unreachable.assign(heartbeat.unreachable().begin(), heartbeat.unreachable().end());
}

void FailureDetector::review() {
  const Instant now = context_.runtime.now();
  const Duration gap = now - std::exchange(last_review_, now);
  probes_left_ = kProbesPerReview;
  review_silence_limit();
  quarantine_a_cut_off_worker();
  find_hung_disks();
  for (Member& member : members_) review_member(member, now, gap);
}

// Workers that are short of CPU time send their heartbeats late. To take one out loses its rays and
// moves its tiles, and that work makes others later still. So the limit is twice a silence that
// three workers have lately come out of. A pause that lasted far beyond it does not count.
void FailureDetector::review_silence_limit() {
  std::array<Duration, 3> longest{};
  for (const Member& member : members_) {
    if (last_review_ - member.long_silence_ended > kMostSilence) continue;
    longest[0] = std::max(longest[0], member.long_silence);
    std::ranges::sort(longest);
  }
  silence_limit_ = std::clamp(2 * longest[0], kLeastSilence, kMostSilence);
}

void FailureDetector::review_member(Member& member, Instant now, Duration gap) {
  // Time for which the leader itself was paused does not count as the workers' silence.
  if (member.is_up() && gap > kLateReview) {
    member.last_heard = std::min(now, member.last_heard + gap);
    member.last_in_touch = std::min(now, member.last_in_touch + gap);
  }
  // Those that a new leader has yet to hear are probed too, so that it need not wait for the dead.
  const bool is_expected =
      member.is_up() || (member.last_heard == Instant{} && !member.record.forgotten());
  if (is_expected && !member.probed && probes_left_ > 0 &&
      now - std::max(member.last_heard, started_at_) >= kProbeAfter)
    probe_domain_of(member);
  if (member.is_up() && member.probed && probes_left_ > 0 &&
      now - member.last_probed >= kLeastSilence)
    probe(member);
}

// The workers of a machine die together, and it saves plans and retries to announce them together.
void FailureDetector::probe_domain_of(Member& member) {
  probe(member);
  if (!member.is_up()) return;
  std::vector<Member*> mates;
  for (Member& other : members_) {
    if (other.is_up() && other.record.domain() == member.record.domain()) mates.push_back(&other);
  }
  if (std::ssize(mates) > kProbesPerReview) return;
  for (Member* mate : mates) {
    if (!mate->probed) probe(*mate);
  }
}

void FailureDetector::probe(Member& member) {
  member.probed = true;
  member.last_probed = context_.runtime.now();
  --probes_left_;
  const auto judge = [this, number = member.record.number(),
                      probed_at = context_.runtime.now()](bool is_there) {
    Member& probed = members_[number];
    if (!is_there && probed.probed && probed.last_heard <= probed_at) probed.is_gone = true;
  };
  context_.endpoint.transport().probe(member.record.address(), lifetime_.guard(judge));
}

// Rays need a path between every two workers. When two that the leader hears cannot reach each
// other, the one with more broken links is quarantined until it can reach the live workers again.
void FailureDetector::quarantine_a_cut_off_worker() {
  const Instant now = context_.runtime.now();
  const auto is_heard = [&](uint32_t worker) {
    return now - members_[worker].last_heard < kLeastSilence / 2;
  };
  std::map<uint32_t, uint32_t> blame;
  std::map<uint32_t, std::vector<uint32_t>> broken;  // Between workers that are up.
  std::map<uint32_t, std::vector<uint32_t>> kept_out_by;
  for (uint32_t worker = 0; worker < members_.size(); ++worker) {
    Member& member = members_[worker];
    for (const uint32_t peer : member.unreachable) {
      if (peer >= members_.size() || !members_[peer].is_up()) continue;
      if (!is_heard(peer) || !is_heard(worker)) continue;
      blame[worker] += 2;
      blame[peer] += 3;
      if (member.is_up()) {
        broken[worker].push_back(peer);
        broken[peer].push_back(worker);
      } else if (now < member.quarantined_until) {
        member.quarantined_until = std::max(member.quarantined_until, now + kBlameWindow);
        kept_out_by[peer].push_back(worker);
        // The fault may be the peer's, if its link drops large packets and its plans are all small.
        members_[peer].link_is_suspect = true;
      }
    }
  }
  for (const auto& [worker, quarantined] : kept_out_by) {
    if (should_change_places(worker, quarantined)) broken.try_emplace(worker, quarantined);
  }
  if (broken.empty()) return links_broken_since_.reset();
  if (!links_broken_since_) links_broken_since_ = now;
  // Links also stall for want of CPU time, and then each quarantine only makes more work.
  const Duration overload = silence_limit_ - kLeastSilence;
  if (now - *links_broken_since_ < kBlameWindow + overload) return;

  auto choice =
      std::ranges::max_element(broken, {}, [&](const auto& entry) { return blame[entry.first]; });
  // Either end of a single broken link will do, and the farm needs two domains to take new work.
  const uint32_t other = choice->second.front();
  const bool is_one_link =
      std::ranges::count(choice->second, other) == std::ssize(choice->second) &&
      !kept_out_by.contains(choice->first) && broken.contains(other);
  if (is_one_link && count_domains(other) > count_domains(choice->first))
    choice = broken.find(other);
  auto& [number, peers] = *choice;
  Member& worst = members_[number];
  context_.runtime.warn("worker {} and its peers cannot reach each other",
                        LogField("worker", worst.record.name()));
  worst.quarantined_until = now + kQuarantineTime;
  // It goes on trying its last accusers too. Otherwise one that reaches nobody could change places
  // with each of its peers in turn, for ever.
  if (now - worst.down_since < kRecoveryTime) {
    for (const uint32_t earlier : worst.accusers) {
      if (std::ranges::count(peers, earlier) == 0) peers.push_back(earlier);
    }
  }
  peers.resize(min(peers.size(), kMaxAccusers));
  worst.accusers = peers;
  links_broken_since_.reset();
}

// The faulty worker may be the last one up, and keep more workers in quarantine than are up. Or the
// farm may have changed, so that it would now do better with the other end of a link. Workers that
// have lately failed to reach each other would only be taken out again, so they count as one.
bool FailureDetector::should_change_places(uint32_t worker, std::vector<uint32_t> kept_out) const {
  const std::set<uint32_t> all(kept_out.begin(), kept_out.end());
  std::erase_if(kept_out, [&](uint32_t other) {
    return context_.runtime.now() - members_[other].down_since < kRecoveryTime &&
           std::ranges::any_of(members_[other].accusers,
                               [&](uint32_t accuser) { return all.contains(accuser); });
  });
  const size_t domains = count_domains(kNoWorker);
  if (std::ssize(kept_out) > std::ranges::count_if(members_, &Member::is_up))
    return count_domains(worker, kept_out) >= domains;
  std::erase_if(kept_out, [&](uint32_t other) { return members_[other].unreachable.size() > 1; });
  return count_domains(worker, kept_out) > domains;
}

size_t FailureDetector::count_domains(uint32_t without, std::span<const uint32_t> with) const {
  std::set<std::string_view> domains;
  bool has_a_writer = false;
  for (uint32_t worker = 0; worker < members_.size() && domains.size() < 2; ++worker) {
    const Member& member = members_[worker];
    const bool is_in =
        member.is_up() || (!member.disk_hangs && std::ranges::count(with, worker) > 0);
    if (!is_in || worker == without || member.cannot_write) continue;
    has_a_writer = true;
    if (!member.record.draining()) domains.insert(member.record.domain());
  }
  // Workers that are draining take data only if the farm has no others.
  return std::max<size_t>(domains.size(), has_a_writer ? 1 : 0);
}

// The timeout grows with the median wait, because a load that saturates most disks is not the fault
// of any of them, and taking workers out would only add repairs to it. A disk stops being hung only
// by answering promptly, not because the others have grown busy.
void FailureDetector::find_hung_disks() {
  const auto is_suspect = [](const Member& member) {
    return !member.disk_hangs && member.disk_wait >= kLeastDiskTimeout;
  };
  for (Member& member : members_) member.disk_hangs &= member.recent_disk_wait >= kLeastDiskTimeout;
  if (std::ranges::none_of(members_, is_suspect)) return;
  std::vector<Duration> waits;
  for (const Member& member : members_) {
    if (seems_to_run(member) && !member.disk_hangs && !member.disk_rests)
      waits.push_back(member.recent_disk_wait);
  }
  // The lower median, so that of two disks the hung one is compared with the other.
  std::ranges::sort(waits);
  const Duration median = waits.empty() ? Duration{} : waits[(waits.size() - 1) / 2];
  const Duration timeout =
      std::clamp<Duration>(kTimesTheMedianWait * median, kLeastDiskTimeout, kMostDiskTimeout);
  for (Member& member : members_) {
    if (!is_suspect(member) || member.disk_wait < timeout) continue;
    member.disk_hangs = true;
    context_.runtime.warn("the disk of worker {} hangs", LogField("worker", member.record.name()));
  }
}

// Only a worker that is up is given longer, or a rise of the limit would bring a silent one back.
Duration FailureDetector::silence_limit(const Member& member) const {
  return member.is_up() ? silence_limit_ : kLeastSilence;
}

bool FailureDetector::seems_to_run(const Member& member) const {
  return member.is_up() || (!member.is_gone && !member.said_goodbye &&
                            context_.runtime.now() - member.last_heard < silence_limit(member));
}

}  // namespace ferry

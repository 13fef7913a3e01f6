#include "coordinator/membership/failure_detector.h"

#include <algorithm>

namespace ferry {
namespace {

// A review that comes this long after the last shows that the leader itself was paused.
constexpr Duration kLateReview = 250ms;
constexpr int kProbesPerReview = 32;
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
}

void FailureDetector::review() {
  const Instant now = context_.runtime.now();
  const Duration gap = now - std::exchange(last_review_, now);
  probes_left_ = kProbesPerReview;
  review_silence_limit();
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

#include "coordinator/membership/standing.h"

#include "coordinator/membership/member.h"

namespace ferry {
namespace {

bool is_stepping_down(const Member& member, const Circumstances& farm) {
  return member.has_notice ? farm.has_an_heir
                           : member.record.draining() && farm.spares_the_draining;
}

bool is_done_without(const Member& member, const Circumstances& farm) {
  return member.lags() ? farm.spares_the_lagging : member.quarantine.has_value();
}

// One that lags can still finish a drain, or make use of its notice.
bool is_kept_out(const Member& member, const Circumstances& farm) {
  return is_done_without(member, farm) && !member.quarantine->is_recalled() &&
         !(member.lags() && (member.has_notice || member.record.draining()));
}

}  // namespace

Standing judge(const Member& member, const Circumstances& farm) {
  if (member.said_goodbye) return Standing::kStopped;
  if (member.is_gone || farm.now - member.last_heard >= farm.silence_limit)
    return Standing::kSilent;
  if (member.disk_hangs) return Standing::kHung;
  if (is_kept_out(member, farm)) return Standing::kQuarantined;
  // It may go twice as long without a plan, because plans can be big and be queued.
  if (!member.recorded || farm.now - member.last_in_touch >= 2 * farm.silence_limit)
    return Standing::kSilent;
  if (is_stepping_down(member, farm) || is_done_without(member, farm)) return Standing::kLeaving;

  // Each return of a crashing worker would take tiles from the others, who would drop open units.
  const bool is_relieved = member.is_straggler || member.lags() || !member.hindrance.empty() ||
                           (member.keeps_crashing(farm.now) && farm.spares_the_crashing);
  if (member.cannot_write || member.is_no_heir)
    return is_relieved ? Standing::kUnfit : Standing::kFull;
  return is_relieved ? Standing::kRelieved : Standing::kWorking;
}

std::string trouble_of(const Member& member, Instant now) {
  const double wait = seconds(member.recent_disk_wait);
  switch (member.standing) {
    case Standing::kSilent:
      if (now - member.last_heard < kLeastSilence && member.link_is_suspect &&
          member.last_heard - std::max(member.down_since, member.last_restart) >= kLeastSilence)
        return "the leader hears it, but cannot reach it at " + member.record.address();
      return {};
    case Standing::kHung:
      return fmt::format("its disk hangs: a call has waited for {:.0f} s", wait);
    case Standing::kStopped: return "it was stopped";
    default: break;
  }
  if (member.quarantine) return member.quarantine->why;
  if (member.has_notice) return "it is being stopped, and hands over its last copies";
  if (member.cannot_write) return "its disk is full or failing";
  if (member.recent_disk_wait >= kLeastDiskTimeout)
    return fmt::format("its disk is slow, as most are: a call has waited for {:.0f} s", wait);
  if (member.standing != Standing::kRelieved) return {};
  if (member.keeps_crashing(now)) return "it keeps restarting";
  return member.hindrance.empty() ? "it is much slower than the others" : member.hindrance;
}

}  // namespace ferry

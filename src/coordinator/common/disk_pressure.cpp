#include "coordinator/common/disk_pressure.h"

#include "coordinator/common/refusals.h"

namespace ferry {

void DiskPressure::confirm_shortage(const std::string& subject, Instant measured_at) {
  const Instant now = runtime_.now();
  std::erase_if(shortages_, [&](const auto& entry) { return now - entry.second > kMostSilence; });
  const Instant since = shortages_.try_emplace(subject, now).first->second;
  note_shortage();
  const bool makes_way = now - last_eviction_ < 2 * kLeastSilence;
  if (now - since < kMostSilence / 2 && (makes_way || measured_at < since + kReportDelay))
    throw NotYetKnown("the disks are being measured again");
  shortages_.erase(subject);
}

void DiskPressure::note_starving() {
  if (!is_starving()) first_starving_ = runtime_.now();
  last_starving_ = last_shortage_ = runtime_.now();
}

uint64_t DiskPressure::take_wanted(uint64_t coming_back) {
  const uint64_t wanted = wanted_ - min(wanted_, coming_back);
  wanted_ = 0;
  if (wanted > 0) last_lack_ = runtime_.now();
  return wanted;
}

}  // namespace ferry

#include "coordinator/common/disk_ledger.h"

#include <algorithm>
#include <numeric>

#include "coordinator/common/refusals.h"

namespace ferry {
namespace {

constexpr double kLargestDisk = 0x1p48;  // A cap, so that sums cannot overflow.

}  // namespace

void DiskLedger::Promise::add(WorkerNumber worker, int64_t bytes) {
  if (worker >= bytes_.size()) bytes_.resize(worker + 1);
  bytes_[worker] += bytes;
  ledger_.disks_.at(worker).promised += bytes;
}

void DiskLedger::Promise::clear() {
  for (size_t worker = 0; worker < bytes_.size(); ++worker)
    ledger_.disks_[worker].promised -= bytes_[worker];
  bytes_.clear();
}

void DiskLedger::hear(WorkerNumber worker, const pb::Heartbeat& heartbeat) {
  Disk& disk = disks_[worker];
  const pb::DiskUse& use = heartbeat.disk_use();
  disk.free = heartbeat.free_bytes();
  disk.used = use.blobs() + use.tiles() + use.temporary();
  disk.volume = heartbeat.volume();
  disk.domain = hash_text(heartbeat.worker().domain());
  disk.measured_at = runtime_.now() - 1ms * heartbeat.free_bytes_age_ms();
}

double DiskLedger::unpromised(WorkerNumber worker) const {
  return static_cast<double>(disks_[worker].free) - static_cast<double>(disks_[worker].promised);
}

uint64_t DiskLedger::reserve(WorkerNumber worker, Need need) const {
  if (need >= Need::kJob) return kDiskReserveOfJobs / 2;
  const uint64_t of_jobs = kDiskReserveOfJobs + disks_[worker].set_aside;
  return need == Need::kNew ? max(kDiskReserve, of_jobs) : of_jobs;
}

double DiskLedger::room(WorkerNumber worker, Need need) const {
  return unpromised(worker) - static_cast<double>(reserve(worker, need));
}

uint64_t DiskLedger::room_for_scenes(Workers workers) const {
  std::map<uint64_t, double> by_volume;
  for (const WorkerNumber worker : workers) {
    const auto [volume, is_new] =
        by_volume.try_emplace(disks_[worker].volume, room(worker, Need::kNew));
    if (!is_new) volume->second -= static_cast<double>(disks_[worker].promised);
  }
  uint64_t all = 0;
  for (const auto& entry : by_volume)
    all += static_cast<uint64_t>(clamp(entry.second, 0.0, kLargestDisk));
  return all;
}

DiskLedger::Shortage DiskLedger::shortage_of(const std::map<WorkerNumber, uint64_t>& bytes) const {
  std::map<uint64_t, Shortage> volumes;
  for (const auto& [worker, needed] : bytes) {
    Shortage& volume = volumes[disks_[worker].volume];
    volume.worker = worker;
    volume.needed += needed;
    volume.kept += disks_[worker].promised;
    volume.used += disks_[worker].used;
  }
  Shortage worst;
  for (auto& [id, volume] : volumes) {
    volume.kept += reserve(volume.worker, Need::kNew);
    const uint64_t all = volume.needed == 0 ? 0 : volume.needed + volume.kept;
    volume.lacking = (all - min(all, disks_[volume.worker].free)) * volumes.size();
    if (volume.lacking > worst.lacking) worst = volume;
  }
  return worst;
}

bool DiskLedger::is_any_crowded(Workers workers) const {
  std::map<uint64_t, double> used;
  for (const WorkerNumber worker : workers)
    used[disks_[worker].volume] += static_cast<double>(disks_[worker].used);
  return std::ranges::any_of(workers, [&](WorkerNumber worker) {
    return room(worker, Need::kNew) < used[disks_[worker].volume] / 4;
  });
}

void DiskLedger::confirm_shortage(const std::string& subject, Workers workers) {
  const Instant now = runtime_.now();
  std::erase_if(shortages_, [&](const auto& entry) { return now - entry.second > kMostSilence; });
  const Instant since = shortages_.try_emplace(subject, now).first->second;
  const auto is_stale = [&](WorkerNumber worker) {
    return disks_[worker].measured_at < since + kReportDelay;
  };
  note_shortage();
  const bool makes_way = now - last_eviction_ < 2 * kLeastSilence;
  if (now - since < kMostSilence / 2 && (makes_way || std::ranges::any_of(workers, is_stale)))
    throw NotYetKnown("the disks are being measured again");
  shortages_.erase(subject);
}

std::vector<uint64_t> DiskLedger::rooms_for_jobs(Workers workers) const {
  bool has_domains = false;
  std::map<uint64_t, double> sharers;
  for (const WorkerNumber worker : workers) {
    ++sharers[disks_[worker].volume];
    has_domains |= disks_[worker].domain != disks_[workers[0]].domain;
  }
  const auto group_of = [&](WorkerNumber one) { return has_domains ? disks_[one].domain : one; };
  const auto share_of = [&](WorkerNumber worker) {
    const double free = disks_[worker].measured_at == Instant{}
                            ? kLargestDisk
                            : unpromised(worker) - static_cast<double>(kDiskReserveOfJobs);
    return clamp(free, 0.0, kLargestDisk) / sharers[disks_[worker].volume];
  };
  std::map<uint64_t, double> groups;
  double all = 0;
  for (const WorkerNumber worker : workers) {
    groups[group_of(worker)] += share_of(worker);
    all += share_of(worker);
  }
  std::vector<uint64_t> rooms;
  for (const WorkerNumber worker : workers) {
    const double own = groups[group_of(worker)];
    const double others = max(0.0, all - own);
    const double usable = groups.size() > 1 && own > others ? others / own : 1;
    rooms.push_back(static_cast<uint64_t>(share_of(worker) * usable));
  }
  return rooms;
}

uint64_t DiskLedger::room_for_jobs(Workers workers) const {
  const std::vector<uint64_t> rooms = rooms_for_jobs(workers);
  return std::reduce(rooms.begin(), rooms.end());
}

void DiskLedger::set_aside(uint64_t bytes, Workers workers) {
  const std::vector<uint64_t> rooms = rooms_for_jobs(workers);
  const auto all = static_cast<double>(std::reduce(rooms.begin(), rooms.end()) + 1);
  const double share = min(static_cast<double>(bytes) / all, 1.0);
  std::map<uint64_t, uint64_t> by_volume;
  for (size_t i = 0; i < workers.size(); ++i)
    by_volume[disks_[workers[i]].volume] +=
        static_cast<uint64_t>(static_cast<double>(rooms[i]) * share);
  for (Disk& disk : disks_) disk.set_aside = by_volume[disk.volume];
}

std::set<WorkerNumber> DiskLedger::cramped_by(uint64_t bytes, Workers workers) const {
  const auto lacking_room = [&](size_t sharers) {
    std::set<WorkerNumber> found;
    for (const WorkerNumber worker : workers) {
      const uint64_t needed = kDiskReserveOfJobs + bytes / sharers;
      if (unpromised(worker) < static_cast<double>(needed)) found.insert(worker);
    }
    return found;
  };
  std::set<WorkerNumber> cramped = lacking_room(workers.size());
  if (2 * cramped.size() >= workers.size() ||
      lacking_room(workers.size() - cramped.size()) != cramped)
    cramped.clear();
  return cramped;
}

uint64_t DiskLedger::take_wanted(uint64_t coming_back) {
  const uint64_t wanted = wanted_ - min(wanted_, coming_back);
  wanted_ = 0;
  if (wanted > 0) last_lack_ = runtime_.now();
  return wanted;
}

}  // namespace ferry

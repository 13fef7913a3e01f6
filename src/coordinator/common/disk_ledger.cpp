#include "coordinator/common/disk_ledger.h"

#include <algorithm>
#include <numeric>
#include <set>

namespace ferry {
namespace {

constexpr double kLargestDisk = 0x1p48;  // A cap, so that sums cannot overflow.

}  // namespace

void DiskLedger::Promise::add(WorkerNumber worker, int64_t bytes) {
  if (worker >= bytes_.size()) bytes_.resize(worker + 1);
  bytes_[worker] += bytes;
  Disk& disk = ledger_.disks_.at(worker);
  disk.promised += bytes;
  if (bytes != 0 && ledger_.sharers_[worker].is_a_writer)
    ledger_.volumes_[disk.volume].promised += bytes;
}

void DiskLedger::Promise::clear() {
  for (size_t worker = 0; worker < bytes_.size(); ++worker)
    clear(static_cast<WorkerNumber>(worker));
  bytes_.clear();
}

void DiskLedger::hear(WorkerNumber worker, const pb::Heartbeat& heartbeat) {
  Disk& disk = disks_[worker];
  Sharer& sharer = sharers_[worker];
  const pb::DiskUse& use = heartbeat.disk_use();
  const uint64_t stored = use.blobs() + use.tiles();
  if (sharer.is_a_writer) {
    Volume& volume = volumes_[heartbeat.volume()];
    if (disk.volume != heartbeat.volume()) {
      volumes_[disk.volume].promised -= disk.promised;
      volume.promised += disk.promised;
      sharer.counted = sharer.heard_at_written = volume.written;
    }
    if (heartbeat.free_bytes_age_ms() <= sharer.age_ms) sharer.counted = sharer.heard_at_written;
    const uint64_t written = stored - min(stored, sharer.stored);
    sharer.counted += written;
    sharer.heard_at_written = volume.written += written;
  }
  sharer.stored = stored;
  sharer.age_ms = heartbeat.free_bytes_age_ms();
  disk.free = heartbeat.free_bytes();
  disk.used = stored + use.temporary();
  disk.tiles = use.tiles();
  disk.size = heartbeat.volume_bytes();
  disk.volume = heartbeat.volume();
  disk.domain = hash_text(heartbeat.worker().domain());
  disk.measured_at = runtime_.now() - 1ms * heartbeat.free_bytes_age_ms();
}

void DiskLedger::set_writers(Workers workers) {
  std::unordered_map<uint64_t, Volume> volumes;
  for (const WorkerNumber worker : workers) {
    Volume& volume = volumes[disks_[worker].volume];
    volume.written = volumes_[disks_[worker].volume].written;
    volume.promised += disks_[worker].promised;
    Sharer& sharer = sharers_[worker];
    if (!sharer.is_a_writer) sharer.counted = sharer.heard_at_written = volume.written;
  }
  volumes_ = std::move(volumes);
  for (Sharer& sharer : sharers_) sharer.is_a_writer = false;
  for (const WorkerNumber worker : workers) sharers_[worker].is_a_writer = true;
}

double DiskLedger::free_now(WorkerNumber worker) const {
  const Disk& disk = disks_[worker];
  const Sharer& sharer = sharers_[worker];
  const uint64_t unseen =
      sharer.is_a_writer ? volumes_.at(disk.volume).written - sharer.counted : 0;
  return static_cast<double>(disk.free - min(disk.free, unseen));
}

double DiskLedger::unpromised(WorkerNumber worker) const {
  const Disk& disk = disks_[worker];
  return free_now(worker) - static_cast<double>(sharers_[worker].is_a_writer
                                                    ? volumes_.at(disk.volume).promised
                                                    : disk.promised);
}

uint64_t DiskLedger::reserve(WorkerNumber worker, Need need) const {
  if (need >= Need::kJob) return kDiskReserveOfJobs / 2;
  const Disk& disk = disks_[worker];
  if (need == Need::kRepair || (need == Need::kAdmitted && awaited.uploads))
    return kDiskReserveOfJobs + disk.set_aside;
  if (need == Need::kSpare) return kDiskReserveOfJobs + disk.for_the_first;
  const uint64_t of_jobs =
      kDiskReserveOfJobs + std::max({disk.set_aside, disk.for_the_first, disk.queued});
  return need == Need::kNew ? max(kDiskReserve, of_jobs) : of_jobs;
}

double DiskLedger::room(WorkerNumber worker, Need need) const {
  return unpromised(worker) - static_cast<double>(reserve(worker, need));
}

void DiskLedger::note_refusal(WorkerNumber worker, uint64_t bytes) {
  has_news_ |= refusals_.try_emplace(worker, Refusal{bytes, runtime_.now()}).second;
}

void DiskLedger::forget_refusals() {
  has_news_ |= !refusals_.empty();
  refusals_.clear();
}

void DiskLedger::concede(std::optional<Spread> spread, bool keeps_the_draining) {
  has_news_ |= spread != concession_;
  concession_ = spread;
  keeps_the_draining_ = keeps_the_draining;
}

bool DiskLedger::review_refusals() {
  const size_t ended = std::erase_if(refusals_, [&](const auto& entry) {
    const Duration age = runtime_.now() - entry.second.at;
    return age >= kBootingTime ||
           (age >= kRepairDelay && fits(entry.first, entry.second.bytes, Need::kRepair));
  });
  const bool has_changed = has_news_ || ended > 0;
  has_news_ = false;
  return has_changed;
}

uint64_t DiskLedger::room_for_scenes(Workers workers) const {
  std::map<uint64_t, double> by_volume;
  for (const WorkerNumber worker : workers)
    by_volume.try_emplace(disks_[worker].volume, room(worker, Need::kNew));
  uint64_t all = 0;
  for (const auto& entry : by_volume)
    all += static_cast<uint64_t>(clamp(entry.second, 0.0, kLargestDisk));
  return all;
}

DiskLedger::Shortage DiskLedger::shortage_of(const std::map<WorkerNumber, uint64_t>& bytes,
                                             Need need) const {
  std::map<uint64_t, Shortage> volumes;
  for (const auto& [worker, needed] : bytes) {
    Shortage& volume = volumes[disks_[worker].volume];
    volume.worker = worker;
    volume.needed += needed;
    volume.used += disks_[worker].used;
  }
  Shortage worst;
  for (auto& [id, volume] : volumes) {
    const auto free = static_cast<double>(disks_[volume.worker].free);
    volume.kept = static_cast<uint64_t>(clamp(free - room(volume.worker, need), 0.0, kLargestDisk));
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
  Instant oldest = Instant::max();
  for (const WorkerNumber worker : workers) oldest = std::min(oldest, disks_[worker].measured_at);
  pressure.confirm_shortage(subject, oldest);
}

std::vector<double> DiskLedger::rooms_for_jobs(Workers workers, Measure measure) const {
  struct RoomSum {
    double workers = 0;
    double freed = 0;
  };
  std::unordered_map<uint64_t, RoomSum> sums;
  for (const WorkerNumber worker : workers) {
    const Disk& disk = disks_[worker];
    RoomSum& sum = sums[disk.volume];
    ++sum.workers;
    if (measure == Measure::kWithoutImages) sum.freed += static_cast<double>(disk.tiles);
    if (measure == Measure::kWithoutData) sum.freed += static_cast<double>(disk.used);
  }
  const bool is_utmost = measure >= Measure::kUtmost && measure != Measure::kWholeVolume;
  const uint64_t kept = kDiskReserveOfJobs / (is_utmost ? 2 : 1);
  std::vector<double> rooms;
  for (const WorkerNumber worker : workers) {
    const Disk& disk = disks_[worker];
    const RoomSum& sum = sums[disk.volume];
    double free = measure == Measure::kSpare ? unpromised(worker) : free_now(worker) + sum.freed;
    if (measure == Measure::kWholeVolume)
      free = disk.size > 0 ? static_cast<double>(disk.size) : kLargestDisk;
    if (disk.measured_at == Instant{}) free = kLargestDisk;
    rooms.push_back(clamp(free - static_cast<double>(kept), 0.0, kLargestDisk) / sum.workers);
  }
  return rooms;
}

// As in Membership, a domain does not count if all its workers are out of room.
std::vector<double> DiskLedger::usable(Workers workers, Spread spread, Measure measure) const {
  std::set<uint64_t> domains;
  for (const WorkerNumber worker : workers) {
    if (!is_out_of_room(worker)) domains.insert(disks_[worker].domain);
  }
  std::vector<WorkerRoom> rooms;
  for (const double room : rooms_for_jobs(workers, measure)) {
    const uint64_t own = disks_[workers[rooms.size()]].domain;
    rooms.push_back({domains.empty() || domains.contains(own) ? own : *domains.begin(), room});
  }
  return usable_rooms(rooms, spread);
}

uint64_t DiskLedger::room_for_jobs(Workers workers, Spread spread, Measure measure) const {
  const std::vector<double> rooms = usable(workers, spread, measure);
  return static_cast<uint64_t>(std::accumulate(rooms.begin(), rooms.end(), 0.0));
}

// Returns each volume's part of so many bytes.
std::map<uint64_t, double> DiskLedger::divide(uint64_t bytes, Workers workers,
                                              Spread spread) const {
  std::map<uint64_t, double> parts;
  if (bytes == 0) return parts;
  const std::vector<double> rooms = usable(workers, spread, Measure::kSpare);
  const double all = std::accumulate(rooms.begin(), rooms.end(), 1.0);
  for (size_t i = 0; i < workers.size(); ++i)
    parts[disks_[workers[i]].volume] += rooms[i] * min(static_cast<double>(bytes) / all, 1.0);
  return parts;
}

void DiskLedger::set_aside_for_the_queue(uint64_t bytes, Workers workers, Spread spread) {
  std::map<uint64_t, double> parts = divide(bytes, workers, spread);
  for (Disk& disk : disks_) disk.queued = static_cast<uint64_t>(parts[disk.volume]);
}

void DiskLedger::set_aside_for_the_first(uint64_t bytes, Workers workers, Spread spread) {
  std::map<uint64_t, double> parts = divide(bytes, workers, spread);
  std::map<uint64_t, double> halves;
  for (size_t i = 0; const double room : rooms_for_jobs(workers, Measure::kWithoutData))
    halves[disks_[workers[i++]].volume] += room / 2;
  for (const WorkerNumber worker : workers) {
    Disk& disk = disks_[worker];
    disk.for_the_first = static_cast<uint64_t>(parts[disk.volume]);
    disk.set_aside = static_cast<uint64_t>(min(parts[disk.volume], halves[disk.volume]));
  }
}

}  // namespace ferry

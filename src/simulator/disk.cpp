#include "simulator/disk.h"

#include <algorithm>

#include "base/math/math.h"
#include "base/units.h"

namespace ferry::simulator {
namespace {

constexpr uint64_t kFreeBytes = 100 * kGigabyte;  // Of a disk with no set capacity.
constexpr size_t kUndoableRemovals = 8;

}  // namespace

std::vector<Disk::Entry> SimulatedDisk::list(const std::string& folder) const {
  latency.charge(DiskLatency::Call::kRead);
  const std::string prefix = folder + "/";
  std::vector<Entry> entries;
  for (auto file = files_.lower_bound(prefix);
       file != files_.end() && file->first.starts_with(prefix); ++file) {
    entries.push_back({file->first.substr(prefix.size()), file->second.content->size()});
  }
  return entries;
}

void SimulatedDisk::read_at(const std::string& name, uint64_t offset,
                            std::span<uint8_t> into) const {
  latency.charge(DiskLatency::Call::kRead);
  if (failing_) throw Failure("{}: input/output error", name);
  const auto file = files_.find(name);
  if (file == files_.end()) throw BadInput("{} is missing", name);
  const ByteView content = *file->second.content;
  if (offset + into.size() > content.size()) throw BadInput("{} is too short", name);
  std::ranges::copy(content.subspan(offset, into.size()), into.begin());
  moved_bytes_ += into.size();
}

void SimulatedDisk::write_at(const std::string& name, uint64_t offset, ByteView bytes) {
  if (!takes_change()) throw Failure("{}: input/output error", name);
  const bool is_full = full_ || bytes.size() > free_bytes();
  if (is_full) bytes = bytes.first(random_.below(bytes.size()));
  const auto old = files_.find(name);
  const auto content =
      std::make_shared<Bytes>(old == files_.end() ? Bytes{} : *old->second.content);
  content->resize(max<size_t>(content->size(), offset + bytes.size()));
  std::ranges::copy(bytes, content->data() + offset);
  if (garbling_ && !bytes.empty()) (*content)[offset + random_.below(bytes.size())] ^= 1;
  place(name, {content});
  moved_bytes_ += bytes.size();
  if (is_full) throw Failure("{}: no space left on the device", name);
}

void SimulatedDisk::commit(const std::string& from, const std::string& to) {
  if (!takes_change()) throw Failure("{}: input/output error", from);
  const auto file = files_.find(from);
  if (file == files_.end()) throw BadInput("{} is missing", from);
  const std::shared_ptr<Bytes> content = file->second.content;
  erase(from);
  std::erase_if(lately_removed_, [&](const auto& entry) { return entry.first == to; });
  place(to, {content, true, Ledger::items_in(to, *content)});
}

void SimulatedDisk::remove(const std::string& name) {
  if (!files_.contains(name) || !takes_change()) return;
  lately_removed_.emplace_back(name, files_.at(name));
  if (lately_removed_.size() > kUndoableRemovals) lately_removed_.pop_front();
  erase(name);
}

Disk::Space SimulatedDisk::space() const {
  latency.charge(DiskLatency::Call::kSpace);
  const SimulatedDisk& host = host_ != nullptr ? *host_ : *this;
  return {free_bytes(), host.number_ + 1, host.capacity_.value_or(0)};
}

void SimulatedDisk::share_volume_of(SimulatedDisk& host) {
  host_ = &host;
  host.guests_.push_back(this);
}

uint64_t SimulatedDisk::used_bytes() const {
  uint64_t bytes = 0;
  for (const auto& entry : files_) bytes += entry.second.content->size();
  return bytes;
}

uint64_t SimulatedDisk::free_bytes() const {
  if (full_) return 0;
  if (host_ != nullptr) return host_->free_bytes();
  if (!capacity_) return kFreeBytes;
  uint64_t used = used_bytes();
  for (const SimulatedDisk* guest : guests_) used += guest->used_bytes();
  return *capacity_ - min(*capacity_, used);
}

void SimulatedDisk::lose_power() {
  for (const auto& [name, file] : std::exchange(lately_removed_, {})) {
    if (!files_.contains(name) && random_.chance(0.5f)) place(name, file);
  }
  std::erase_if(files_,
                [&](const auto& entry) { return !entry.second.synced && random_.chance(0.4f); });
  for (auto& [name, file] : files_) {
    if (!file.synced && random_.chance(0.7f)) damage(name, file);
  }
}

void SimulatedDisk::replace_with(const Files& files) {
  lately_removed_.clear();
  for (const auto& [name, file] : std::exchange(files_, {})) {
    ledger_.remove(number_, file.items);
    ledger_.note_robbery(number_, file.items);
  }
  for (const auto& [name, file] : files) place(name, file);
}

void SimulatedDisk::corrupt(float chance) {
  for (auto& [name, file] : files_) {
    if (random_.chance(chance)) damage(name, file);
  }
}

void SimulatedDisk::set_fuse(uint32_t calls, Runtime::Task on_blown) {
  fuse_ = {calls, std::move(on_blown)};
}

bool SimulatedDisk::takes_change() {
  latency.charge(DiskLatency::Call::kWrite);
  if (failing_ || !fuse_) return !failing_;
  if (fuse_->calls > 0) return fuse_->calls-- > 0;
  if (fuse_->on_blown) timeline_.after({}, std::exchange(fuse_->on_blown, nullptr));
  return false;
}

void SimulatedDisk::place(const std::string& name, File file) {
  erase(name);
  ledger_.add(number_, file.items);
  files_[name] = std::move(file);
}

void SimulatedDisk::erase(const std::string& name) {
  if (const auto entry = files_.extract(name)) ledger_.remove(number_, entry.mapped().items);
}

void SimulatedDisk::damage(const std::string& name, File& file) {
  if (file.content->empty()) return;
  file.content = std::make_shared<Bytes>(*file.content);
  const uint32_t place = random_.below(file.content->size());
  if (random_.chance(0.3f)) {
    file.content->resize(place);
  } else {
    (*file.content)[place] ^= 1 << random_.below(8);
  }
  if (!file.synced) return;
  ledger_.remove(number_, file.items);
  ledger_.note_robbery(number_, file.items);
  file.items = Ledger::items_in(name, *file.content);
  ledger_.add(number_, file.items);
}

}  // namespace ferry::simulator

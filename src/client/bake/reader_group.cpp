#include "client/bake/reader_group.h"

#include "base/formats.h"
#include "base/sections.h"
#include "base/system/stamp.h"
#include "client/bake/bake_round.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

// Every reader reads every heartbeat, all from one worker, so more readers must beat more slowly.
constexpr auto kLeastPeriod = 100ms;
constexpr auto kPeriodPerReader = 8ms;

}  // namespace

ReaderGroup::ReaderGroup(FarmClient& farm, ReaderPlace place, uint64_t purpose, Warn warn)
    : place_(place),
      period_(std::max<std::chrono::milliseconds>(kLeastPeriod, kPeriodPerReader * place.count)),
      warn_(std::move(warn)),
      id_(place.count == 1 ? draw_number() : hash_of(purpose, place.count)),
      cache_(farm, program_hash()),
      cache_of_all_builds_(farm, 0),
      peers_(place.count) {
  own().beat = draw_number();
  peers_[place.index].nonce = draw_number();
}

void ReaderGroup::meet(uint64_t source, uint64_t copy) {
  Readers::meet(source, copy);
  own().copy = copy;
  id_ = hash_of(id_, source);
  exchange_heartbeats();
  beating_ = std::jthread([this](const std::stop_token& stop) { keep_beating(stop); });
}

void ReaderGroup::keep_beating(const std::stop_token& stop) try {
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(period_);
    exchange_heartbeats();
  }
} catch (const Error&) {
  const std::lock_guard lock(mutex_);
  error_ = std::current_exception();
}

void ReaderGroup::exchange_heartbeats() {
  const std::lock_guard in_order(exchange_mutex_);
  std::vector<BlobId> keys;
  for (uint32_t reader = 0; reader < count(); ++reader) keys.push_back({reader, id_});
  const std::vector<Bytes> heartbeats = cache_.look_up(keys);

  SectionWriter writer(kReaderTag);
  std::unique_lock lock(mutex_);
  for (uint32_t reader = 0; reader < count(); ++reader) {
    if (reader != place_.index) hear(reader, heartbeats[reader]);
  }
  heard_.notify_all();
  writer.add_one(++own().beat);
  writer.add_one(own().copy);
  writer.add_one(own().notice.round);
  writer.add(own().notice.scene);
  writer.add(std::vector(own().done.begin(), own().done.end()));
  writer.add(nonces());
  writer.add(nonces_at_push_);
  lock.unlock();
  cache_.store({{{keys[place_.index], std::move(writer).finish()}}});
}

void ReaderGroup::hear(uint32_t reader, const Bytes& heartbeat) {
  Peer& peer = peers_[reader];
  Heartbeat heard;
  bool is_news = false;
  if (!heartbeat.empty()) {
    SectionReader sections(heartbeat, kReaderTag, "a reader's heartbeat");
    heard.beat = sections.next_one<uint64_t>();
    heard.copy = sections.next_one<uint64_t>();
    heard.notice = {sections.next_one<uint64_t>(), sections.next_copy<uint8_t>()};
    for (const uint64_t work : sections.next<uint64_t>()) heard.done.insert(work);
    const std::span<const uint64_t> nonces = sections.next<uint64_t>();
    sections.require(nonces.size() == count(), "it is of another number of readers");
    peer.nonce = nonces[reader];
    const uint64_t own_nonce = peers_[place_.index].nonce;
    is_news = nonces[place_.index] == own_nonce && heard.beat != peer.believed.beat;
    if (std::ranges::count(sections.next<uint64_t>(), own_nonce) == 0) heard.notice.scene.clear();
  }
  if (is_news) {
    peer = {peer.nonce, std::move(heard)};
  } else if (!is_absent(reader)) {
    peer.silence += period_;
    if (is_absent(reader)) {
      warn_(fmt::format("reader {}/{} has been silent for {} s, so the others take over its files",
                        reader, count(), kPatience.count()));
    }
  }
}

std::vector<uint32_t> ReaderGroup::present() const {
  std::vector<uint32_t> readers;
  for (uint32_t reader = 0; reader < count(); ++reader) {
    if (!is_absent(reader)) readers.push_back(reader);
  }
  return readers;
}

std::vector<uint64_t> ReaderGroup::nonces() const {
  std::vector<uint64_t> all;
  for (const Peer& peer : peers_) all.push_back(peer.nonce);
  return all;
}

uint32_t ReaderGroup::reader_of(uint32_t share) const {
  if (!is_absent(share)) return share;
  const std::vector<uint32_t> heirs = present();
  return heirs[share % heirs.size()];
}

uint64_t ReaderGroup::copy_of(uint32_t share) const {
  const std::lock_guard lock(mutex_);
  const Heartbeat& heartbeat = peers_[reader_of(share)].believed;
  return heartbeat.beat == 0 ? copy() : heartbeat.copy;
}

bool ReaderGroup::drives() const {
  const std::lock_guard lock(mutex_);
  return present()[0] == place_.index;
}

bool ReaderGroup::is_done(uint64_t work) const {
  return std::ranges::any_of(peers_, [&](const Peer& p) { return p.believed.done.contains(work); });
}

bool ReaderGroup::do_own_shares(uint64_t step, const std::function<void(uint32_t)>& work) {
  bool is_all_done = true;
  std::unique_lock lock(mutex_);
  for (uint32_t turn = 0; turn < count() && !is_done(step); ++turn) {
    const uint32_t share = (place_.index + turn) % count();
    if (is_done(hash_of(step, share))) continue;
    if (reader_of(share) != place_.index) {
      is_all_done = false;
      continue;
    }
    lock.unlock();
    work(share);
    lock.lock();
    own().done.insert(hash_of(step, share));
  }
  // A reader that comes later must not wait for shares whose readers have since gone.
  if (is_all_done) own().done.insert(step);
  return is_all_done;
}

void ReaderGroup::await_news() {
  std::unique_lock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  heard_.wait_for(lock, period_);
}

void ReaderGroup::share_out(uint64_t step, const std::function<void(uint32_t)>& work) {
  while (!do_own_shares(step, work)) await_news();
}

void ReaderGroup::begin_push() {
  const std::lock_guard lock(mutex_);
  nonces_at_push_ = nonces();
}

void ReaderGroup::post(Notice notice) {
  std::unique_lock lock(mutex_);
  own().notice = std::move(notice);
  lock.unlock();
  if (count() > 1) exchange_heartbeats();
}

ReaderGroup::Notice ReaderGroup::notice() const {
  const std::lock_guard lock(mutex_);
  for (const Peer& peer : peers_) {
    if (!peer.believed.notice.scene.empty()) return peer.believed.notice;
  }
  return peers_[present()[0]].believed.notice;
}

}  // namespace ferry

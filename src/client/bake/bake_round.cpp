#include "client/bake/bake_round.h"

#include <random>
#include <thread>

#include "client/side_by_side.h"
#include "protocol/wire/bake_terms.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;
using Clock = FarmClient::Clock;

// A lane holds a request a few times over. Enough of them fill a link in spite of the round trips.
constexpr uint64_t kLaneMemory = 8 * kMegabyte;
constexpr size_t kLeastLanes = 6;
constexpr size_t kMostLanes = 24;
// Small chunks are gathered into one request, whose overhead is that of some tens of kilobytes.
constexpr uint64_t kAmpleRequestBytes = 256 * kKilobyte;
constexpr uint64_t kMostGatheredBytes = 4 * kMegabyte;
constexpr size_t kAskingLanes = 16;
// Each request costs the leader a call or two, so the pause grows with the workers that are asked.
constexpr auto kAskingPause = 20ms;
constexpr auto kAskingPausePerWorker = 500us;
constexpr auto kKeepAlive = kRoundSilence / 6;
// A worker that the leader lists as up may be busy, or may be about to be declared down.
constexpr auto kWorkerPatience = 10s;
constexpr auto kRetryPause = 50ms;

}  // namespace

uint64_t draw_number() {
  std::random_device random;
  const uint64_t high = random();
  return high << 32 | random();
}

BakeRound::BakeRound(const Context& context, uint64_t round, const Dealt& workers)
    : farm_(context.farm),
      plan_(context.plan),
      handlers_(context.handlers),
      bake_(context.bake),
      round_(round),
      lanes_(clamp<size_t>(context.memory / 2 / kLaneMemory, kLeastLanes, kMostLanes)) {
  // With a long queue, threads that decode images need not wait for their turn to send.
  const uint64_t spare = context.memory - min(context.memory, lanes_ * kLaneMemory);
  deliveries_.set_capacity(static_cast<ptrdiff_t>(2 + spare / (2 * kMaxChunkBytes)));
  for (const auto& [task, worker] : workers) {
    tasks_[task] = {worker};
    workers_[worker].last_asked = Clock::now();
  }
}

void BakeRound::run(const std::function<void()>& feed) {
  std::jthread follower([this] { guarded([this] { follow_workers(); }); });
  send_all(feed);
  std::unique_lock lock(mutex_);
  all_sent_ = true;
  lock.unlock();
  follower.join();
  end();
  if (error_) std::rethrow_exception(error_);
}

Delivered BakeRound::deliver(const std::function<void()>& feed) {
  send_all(feed);
  if (error_) std::rethrow_exception(error_);
  Delivered delivered;
  for (const auto& [number, task] : tasks_) {
    if (!task.chunks.empty()) delivered.chunks[number] = task.chunks;
  }
  for (const auto& [number, worker] : workers_) {
    if (worker.has_failed) delivered.failed_workers.insert(number);
  }
  return delivered;
}

void BakeRound::send_all(const std::function<void()>& feed) {
  std::vector<std::jthread> lanes;
  while (lanes.size() < lanes_) lanes.emplace_back([this] { send_chunks(); });
  guarded(feed);
  for (auto& [number, worker] : workers_) {
    if (!worker.gathered.chunks().empty()) deliveries_.push({number, std::move(worker.gathered)});
  }
  for (size_t lane = 0; lane < lanes_; ++lane) deliveries_.push({});
}

void BakeRound::guarded(const std::function<void()>& step) try { step(); } catch (...) {
  const std::lock_guard lock(mutex_);
  if (!error_) error_ = std::current_exception();
}

void BakeRound::take(size_t number, const Bytes& chunk) {
  const BlobId id = BlobId::of(chunk);
  std::string data(text_of(chunk));
  std::unique_lock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  Task& task = tasks_.at(number);
  task.chunks.push_back(id);
  ++task.outstanding;
  Worker& worker = workers_.at(task.worker);
  pb::SourceChunk& added = *worker.gathered.add_chunks();
  added.set_task(static_cast<uint32_t>(number));
  added.set_data(std::move(data));
  worker.gathered_bytes += chunk.size();
  if (worker.gathered_bytes < min(kAmpleRequestBytes, kMostGatheredBytes / workers_.size()) &&
      worker.gathered.chunks_size() < kMaxChunksPerRequest) {
    return;
  }
  worker.gathered_bytes = 0;
  Delivery delivery{task.worker, std::exchange(worker.gathered, {})};
  lock.unlock();
  deliveries_.push(std::move(delivery));
}

void BakeRound::order(size_t number, std::span<const BlobId> delivered) {
  std::unique_lock lock(mutex_);
  std::ranges::copy(delivered, std::back_inserter(tasks_.at(number).chunks));
  lock.unlock();
  count_down(number);
}

void BakeRound::count_down(size_t number) {
  const std::lock_guard lock(mutex_);
  Task& task = tasks_.at(number);
  if (--task.outstanding == 0) workers_.at(task.worker).ready.push_back(number);
}

void BakeRound::send_chunks() {
  for (Delivery delivery; deliveries_.pop(delivery), !delivery.work.chunks().empty();) {
    guarded([&] {
      std::vector<size_t> tasks;
      uint64_t bytes = 0;
      for (const pb::SourceChunk& chunk : delivery.work.chunks()) {
        tasks.push_back(chunk.task());
        bytes += chunk.data().size();
      }
      if (!ask(delivery.worker, std::move(delivery.work))) return;
      for (const size_t task : tasks) count_down(task);
      const std::lock_guard lock(mutex_);
      handlers_.on_sent(bytes);
    });
  }
}

void BakeRound::follow_workers() {
  for (;; std::this_thread::sleep_for(kAskingPause)) {
    std::vector<uint32_t> due;
    std::unique_lock lock(mutex_);
    for (const auto& [number, worker] : workers_) {
      const bool has_waited = !all_sent_ && Clock::now() - worker.last_asked > kKeepAlive;
      if (!worker.has_failed && (!worker.ready.empty() || has_waited)) due.push_back(number);
    }
    if (error_ || (all_sent_ && due.empty())) return;
    lock.unlock();
    side_by_side(due.size(), kAskingLanes, [&](size_t index) { ask_for_outcomes(due[index]); });
    std::this_thread::sleep_for(due.size() * kAskingPausePerWorker);
  }
}

void BakeRound::ask_for_outcomes(uint32_t worker) {
  pb::BakeWork work;
  std::unique_lock lock(mutex_);
  workers_.at(worker).last_asked = Clock::now();
  for (const size_t task : workers_.at(worker).ready) {
    if (work.orders_size() == kMaxOrdersPerRequest || work.ByteSizeLong() > kMaxChunkBytes / 2)
      break;
    pb::BakeOrder& order = *work.add_orders();
    order.set_task(static_cast<uint32_t>(task));
    order.set_definition(std::string(text_of(plan_.tasks()[task].encoded())));
    order.set_chunks(pack_ids(tasks_.at(task).chunks));
  }
  lock.unlock();
  if (const std::optional<pb::ApiResponse> response = ask(worker, std::move(work))) {
    for (const pb::BakeOutcome& outcome : response->outcomes()) hear(worker, outcome);
  }
}

void BakeRound::hear(uint32_t worker, const pb::BakeOutcome& outcome) {
  const std::lock_guard lock(mutex_);
  std::optional<Clock::time_point>& held_up_since = workers_.at(worker).held_up_since;
  if (outcome.has_holdup()) {
    if (!held_up_since) held_up_since = Clock::now();
    return farm_.endure("the bake must wait: " + outcome.holdup(), Clock::now() - *held_up_since);
  }
  if (std::erase(workers_.at(worker).ready, outcome.task()) == 0) return;
  held_up_since.reset();
  if (outcome.has_bad_input()) throw BadInput("{}: {}", plan_.source_name(), outcome.bad_input());
  if (outcome.has_part()) {
    handlers_.on_baked(outcome.task(), outcome.part());
  } else {
    handlers_.on_trouble(worker, outcome.failure());
  }
}

pb::ApiRequest BakeRound::request_for(uint32_t worker, pb::BakeWork work) const {
  pb::ApiRequest request;
  request.mutable_bake()->set_bake(bake_);
  request.mutable_bake()->set_worker(worker);
  work.set_round(round_);
  *request.mutable_bake()->mutable_work() = std::move(work);
  return request;
}

// Returns nothing if the worker has failed, now or before.
std::optional<pb::ApiResponse> BakeRound::ask(uint32_t worker, pb::BakeWork work) {
  const pb::ApiRequest request = request_for(worker, std::move(work));
  for (std::optional<Clock::time_point> deadline;; std::this_thread::sleep_for(kRetryPause)) {
    if (const std::lock_guard lock(mutex_); error_ || workers_.at(worker).has_failed)
      return std::nullopt;
    pb::ApiResponse response = farm_.ask(request);
    const bool is_down = response.status() == pb::ApiResponse::NOT_FOUND;
    if (!is_down && response.status() != pb::ApiResponse::REFUSED_FOR_NOW)
      return FarmClient::accepted(std::move(response));
    if (!deadline) deadline = Clock::now() + kWorkerPatience;
    if (!is_down && Clock::now() < *deadline) continue;
    const std::lock_guard lock(mutex_);
    workers_.at(worker).has_failed = true;
    handlers_.on_trouble(worker, response.message());
  }
}

// A worker that does not hear this cleans up when the round has been silent for long enough.
void BakeRound::end() {
  pb::BakeWork work;
  work.set_ends(true);
  std::vector<uint32_t> numbers;
  for (const auto& entry : workers_) numbers.push_back(entry.first);
  std::atomic<bool> is_heard = true;
  side_by_side(numbers.size(), kAskingLanes, [&](size_t index) {
    if (is_heard &&
        farm_.ask_once(request_for(numbers[index], work)).status() == pb::ApiResponse::UNAVAILABLE)
      is_heard = false;
  });
}

}  // namespace ferry

#include "store/objects/threaded_store.h"

#include <mutex>

#include "base/system/detached_thread.h"

namespace ferry {

// What the threads share with the store, and keep alive after it.
struct ThreadedStore::Threads {
  struct Call {
    Work work;
    std::shared_ptr<CallProgress> progress;
    Done finish;
  };

  Answer make(Call& call) const {
    const Work work = std::move(call.work);
    try {
      return work(*objects, *call.progress);
    } catch (const std::exception& caught) {
      return {Status::kUnavailable, explain_caught(caught)};
    }
  }

  void serve() {
    std::unique_lock lock(mutex);
    while (!waiting.empty()) {
      Call call = std::move(waiting.extract(waiting.begin()).mapped());
      ++call.progress->steps;
      lock.unlock();
      Answer answer = make(call);
      lock.lock();
      if (runtime == nullptr) break;
      runtime->post([finish = std::move(call.finish), answer = std::move(answer)]() mutable {
        finish(std::move(answer));
      });
    }
    --count;
  }

  std::unique_ptr<BlockingObjects> objects;
  std::mutex mutex;
  AsioRuntime* runtime = nullptr;  // Null once the store has gone.
  std::map<uint64_t, Call> waiting;
  size_t count = 0;
};

ThreadedStore::ThreadedStore(AsioRuntime& runtime, std::unique_ptr<BlockingObjects> objects,
                             Duration patience)
    : runtime_(runtime), patience_(patience), threads_(std::make_shared<Threads>()) {
  threads_->objects = std::move(objects);
  threads_->runtime = &runtime;
  lifetime_.every(runtime, patience / 4, [this] { abandon_stalled_calls(); });
}

ThreadedStore::~ThreadedStore() {
  for (const auto& [call, pending] : pending_) pending.progress->is_abandoned = true;
  const std::lock_guard lock(threads_->mutex);
  threads_->runtime = nullptr;
  threads_->waiting.clear();
}

void ThreadedStore::put(std::string key, std::shared_ptr<const Bytes> bytes, Done done) {
  start([=](auto& objects, auto& progress) { return objects.put(key, *bytes, progress); },
        std::move(done));
}

void ThreadedStore::get(std::string key, std::optional<Range> range, Done done) {
  start([=](auto& objects, auto& progress) { return objects.get(key, range, progress); },
        std::move(done));
}

void ThreadedStore::list(std::string prefix, std::string after, Done done) {
  start([=](auto& objects, auto& progress) { return objects.list(prefix, after, progress); },
        std::move(done));
}

void ThreadedStore::remove(std::string key, Done done) {
  start([=](auto& objects, auto& progress) { return objects.remove(key, progress); },
        std::move(done));
}

void ThreadedStore::start(Work work, Done done) {
  const uint64_t call = next_call_++;
  const auto progress = std::make_shared<CallProgress>();
  pending_[call] = {std::move(done), progress, runtime_.now()};
  const std::lock_guard lock(threads_->mutex);
  threads_->waiting[call] = {
      std::move(work), progress,
      lifetime_.guard([this, call](Answer answer) { finish(call, std::move(answer)); })};
  if (threads_->count == kMaxThreads) return;
  start_detached_thread([threads = threads_] { threads->serve(); });
  ++threads_->count;
}

void ThreadedStore::finish(uint64_t call, Answer answer) {
  if (answer.status != Status::kUnavailable) advanced_at_ = runtime_.now();
  if (auto pending = pending_.extract(call)) pending.mapped().done(std::move(answer));
}

void ThreadedStore::abandon_stalled_calls() {
  const Instant now = runtime_.now();
  // Calls start in order, so those that run come before those that wait.
  for (auto& [call, pending] : pending_) {
    const uint64_t steps = pending.progress->steps;
    if (steps != pending.steps) advanced_at_ = pending.advanced_at = now;
    if (steps == 0) pending.advanced_at = std::max(pending.advanced_at, advanced_at_);
    pending.steps = steps;
    if (now - pending.advanced_at < patience_) continue;

    pending.progress->is_abandoned = true;
    runtime_.post(lifetime_.guard([this, call = call] {
      finish(call, {Status::kUnavailable, fmt::format("no answer in {} s", seconds(patience_))});
    }));
    const std::lock_guard lock(threads_->mutex);
    threads_->waiting.erase(call);
  }
}

}  // namespace ferry

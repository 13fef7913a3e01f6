#include "coordinator/api/job_watcher.h"

namespace ferry {

uint32_t JobWatcher::etag_of(const Job& job) {
  const uint64_t state =
      job.is_held_up_by_the_store() ? ~uint64_t{0} : static_cast<uint64_t>(job.record().ending());
  const uint64_t pilot = job.record().piloted_at() > 0 ? uint64_t{1} << 32 : 0;
  return static_cast<uint32_t>(hash_bytes(bytes_of(job.film().recorded()), state ^ pilot));
}

void JobWatcher::watch(const pb::WatchRequest& request, const Reply& reply) {
  const auto watch = std::make_shared<Watch>(Watch{request, reply});
  review(watch, false);
  if (watch->is_answered) return;
  context_.runtime.after(kMostWait, lifetime_.guard([this, watch] { review(watch, true); }));
}

void JobWatcher::review(const std::shared_ptr<Watch>& watch, bool is_due) {
  if (watch->is_answered) return;
  watch->is_answered = true;  // If the step below throws, the error is the answer.
  watch->reply.catching([&] {
    const uint32_t job = watch->request.job();
    if (is_due || tag_(job) != watch->request.etag()) return watch->reply.send(describe_(job));
    watch->is_answered = false;
    context_.election.after_next_write(lifetime_.guard([this, watch] { review(watch, false); }));
  })();
}

}  // namespace ferry

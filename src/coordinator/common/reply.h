#pragma once

#include "coordinator/common/refusals.h"
#include "coordinator/config/options.h"
#include "protocol/api/http_api.h"

namespace ferry {

// A handle for answering a client, which can be copied through any number of asynchronous steps.
// Only the first answer counts.
class Reply {
 public:
  using Answer = std::function<void(pb::ApiResponse)>;

  // A request that has no answer after this long is turned away, and its client repeats it.
  static constexpr Duration kTimeout = 25s;

  explicit Reply(Answer answer) : answer_(std::move(answer)) {}

  void send(pb::ApiResponse response) const { answer_(std::move(response)); }
  void fail(pb::ApiResponse::Status status, const std::string& message) const {
    send(api_refusal(status, message));
  }
  void refuse(const std::string& message, std::chrono::seconds retry_after) const {
    pb::ApiResponse response = api_refusal(pb::ApiResponse::REFUSED_FOR_NOW, message);
    response.set_retry_after_seconds(static_cast<uint32_t>(retry_after.count()));
    send(std::move(response));
  }
  // Reports a failure that is not the request's fault. The client will retry.
  void try_again(const std::string& why) const { fail(pb::ApiResponse::UNAVAILABLE, why); }

  // Wraps a step so that whatever it throws becomes the answer.
  template <typename Step>
  auto catching(Step step) const {
    return [reply = *this, step = std::move(step)](auto&&... args) mutable {
      try {
        step(std::forward<decltype(args)>(args)...);
      } catch (const NotFound& error) {
        reply.fail(pb::ApiResponse::NOT_FOUND, error.what());
      } catch (const BadInput& error) {
        reply.fail(pb::ApiResponse::BAD_INPUT, error.what());
      } catch (const Conflict& error) {
        reply.fail(pb::ApiResponse::CONFLICT, error.what());
      } catch (const NotYetKnown& error) {
        reply.try_again(error.what());
      } catch (const NoRoom& error) {
        reply.refuse(error.what(), error.retry_after);
      } catch (const RefusedForNow& error) {
        reply.refuse(error.what(), std::chrono::ceil<std::chrono::seconds>(kRepairDelay));
      } catch (const std::exception& caught) {
        reply.fail(pb::ApiResponse::FAILED, explain_caught(caught));
      }
    };
  }

 private:
  Answer answer_;
};

// The requests that have not been answered yet. Each is answered exactly once: through its Reply,
// or else with a request to try again, after Reply::kTimeout or at `turn_away_all`.
class PendingReplies {
 public:
  PendingReplies(Runtime& runtime, const std::string& why_overdue) : runtime_(runtime) {
    lifetime_.every(runtime, 1s, [this, why_overdue] { turn_away(runtime_.now(), why_overdue); });
  }

  Reply add(Reply::Answer answer) {
    pending_[++last_number_] = {runtime_.now() + Reply::kTimeout, std::move(answer)};
    return reply_to(last_number_);
  }
  void turn_away_all(const std::string& why) { turn_away(Instant::max(), why); }

 private:
  Reply reply_to(uint64_t number) {
    return Reply([this, number](pb::ApiResponse response) {
      if (const auto entry = pending_.extract(number)) entry.mapped().second(std::move(response));
    });
  }
  void turn_away(Instant due, const std::string& why) {
    while (!pending_.empty() && pending_.begin()->second.first <= due)
      reply_to(pending_.begin()->first).try_again(why);
  }

  Runtime& runtime_;
  std::map<uint64_t, std::pair<Instant, Reply::Answer>> pending_;  // With their deadlines.
  uint64_t last_number_ = 0;
  Lifetime lifetime_;
};

}  // namespace ferry

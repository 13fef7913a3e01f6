#pragma once

#include "coordinator/context.h"

namespace ferry {

// The way back to a client, through any number of asynchronous steps. Only the first answer counts.
class Reply {
 public:
  explicit Reply(Coordinator::Answer answer) : answer_(std::move(answer)) {}

  void send(pb::ApiResponse response) const { answer_(std::move(response)); }
  void fail(pb::ApiResponse::Status status, const std::string& message) const {
    pb::ApiResponse response;
    response.set_status(status);
    response.set_message(message);
    send(std::move(response));
  }
  // For a step that went wrong through no fault of the request. The client will repeat it.
  void try_again(const std::string& why) const { fail(pb::ApiResponse::UNAVAILABLE, why); }

  // Wraps a step so that an Error which it throws becomes the answer.
  template <typename Step>
  auto catching(Step step) const {
    return [reply = *this, step = std::move(step)](auto&&... args) mutable {
      try {
        step(std::forward<decltype(args)>(args)...);
      } catch (const NotFound& error) {
        reply.fail(pb::ApiResponse::NOT_FOUND, error.what());
      } catch (const BadInput& error) {
        reply.fail(pb::ApiResponse::BAD_INPUT, error.what());
      } catch (const RefusedForNow& error) {
        reply.fail(pb::ApiResponse::REFUSED_FOR_NOW, error.what());
      } catch (const Error& error) {
        reply.fail(pb::ApiResponse::FAILED, error.what());
      }
    };
  }

 private:
  Coordinator::Answer answer_;
};

}  // namespace ferry

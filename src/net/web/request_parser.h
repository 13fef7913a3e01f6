#pragma once

#include <memory>

#include "net/web/message.h"

namespace ferry {

// Reads one HTTP request from a stream that arrives in pieces, with Boost.Beast.
class RequestParser {
 public:
  static constexpr size_t kMaxHeadBytes = 16384;

  RequestParser();
  ~RequestParser();

  // Takes what it can from the front of `input`, and stops at the end of the head until the body
  // is allowed. Throws BadInput if it is not HTTP, or is too long.
  void feed(std::string& input);

  bool has_head() const;
  RequestHead head() const;
  bool keeps_alive() const;

  void allow_body(uint64_t most_bytes);
  size_t body_bytes() const;
  size_t held_bytes() const;
  bool is_done() const;
  std::string take_body();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// The status line and the headers.
std::string head_of(const WebResponse& response, bool keep_alive);

}  // namespace ferry

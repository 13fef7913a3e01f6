#include "net/web/request_parser.h"

#include <algorithm>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "base/error.h"

namespace ferry {

namespace http = boost::beast::http;

struct RequestParser::State {
  http::request_parser<http::string_body> parser;
  size_t head_bytes = 0;
  bool body_allowed = false;
};

RequestParser::RequestParser() : state_(std::make_unique<State>()) {
  state_->parser.header_limit(kMaxHeadBytes);
  state_->parser.body_limit(UINT64_MAX);
}

RequestParser::~RequestParser() = default;

void RequestParser::feed(std::string& input) {
  const auto is_hungry = [this] { return !is_done() && (!has_head() || state_->body_allowed); };
  size_t taken = 0;
  boost::beast::error_code error;
  while (!error && taken < input.size() && is_hungry()) {
    taken += state_->parser.put(boost::asio::buffer(input) + taken, error);
  }
  input.erase(0, taken);
  if (error && error != http::error::need_more) throw BadInput("{}", error.message());
  // Beast's own limit starts again with each piece, and does not cover the lines between chunks.
  if (!state_->body_allowed) state_->head_bytes += taken;
  if (state_->head_bytes > kMaxHeadBytes || (is_hungry() && input.size() > kMaxHeadBytes)) {
    throw BadInput("the headers are over the limit of {} bytes", kMaxHeadBytes);
  }
}

bool RequestParser::has_head() const { return state_->parser.is_header_done(); }

RequestHead RequestParser::head() const {
  const auto& request = state_->parser.get();
  RequestHead head{std::string(request.method_string()), std::string(request.target())};
  for (const auto& field : request) {
    std::string name(field.name_string());
    std::ranges::transform(name, name.begin(), [](unsigned char c) { return std::tolower(c); });
    std::string& value = head.headers[name];
    value += (value.empty() ? "" : ", ") + std::string(field.value());
  }
  if (const auto length = state_->parser.content_length()) head.body_bytes = *length;
  return head;
}

bool RequestParser::keeps_alive() const { return state_->parser.keep_alive(); }

void RequestParser::allow_body(uint64_t most_bytes) {
  if (state_->parser.content_length().value_or(0) > most_bytes) {
    throw BadInput("the body is over the limit of {} bytes", most_bytes);
  }
  state_->parser.body_limit(most_bytes);
  state_->body_allowed = true;
}

size_t RequestParser::body_bytes() const { return state_->parser.get().body().size(); }

size_t RequestParser::held_bytes() const { return state_->parser.get().body().capacity(); }

bool RequestParser::is_done() const { return state_->parser.is_done(); }

std::string RequestParser::take_body() { return std::move(state_->parser.get().body()); }

std::string head_of(const WebResponse& response, bool keep_alive) {
  const std::string reason(http::obsolete_reason(http::int_to_status(response.status)));
  std::string head = fmt::format("HTTP/1.1 {} {}\r\nContent-Length: {}\r\n", response.status,
                                 reason, response.body.size());
  for (const auto& [name, value] : response.headers) head += name + ": " + value + "\r\n";
  return head + (keep_alive ? "\r\n" : "Connection: close\r\n\r\n");
}

}  // namespace ferry

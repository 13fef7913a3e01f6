#include "coordinator/http_server.h"

#include <httplib.h>

#include <future>

#include "base/error.h"
#include "coordinator/status_page.h"
#include "protocol/http_api.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

// A connection keeps a thread while it is open, and an artist has up to eight.
constexpr size_t kThreads = 256;
constexpr size_t kRequestsPerConnection = 1000;
constexpr time_t kIdleSeconds = 1;  // Stopping waits for idle connections, so this is short.
constexpr auto kSocketTimeout = 10s;
constexpr auto kAnswerTimeout = 35s;
constexpr auto kStopCheckInterval = 100ms;
constexpr int kMethodNotAllowed = 405;

Encoding encoding_named_by(const httplib::Request& request, const std::string& header) {
  const bool binary =
      request.get_header_value(header).find(kProtobufMediaType) != std::string::npos;
  return binary ? Encoding::kProtobuf : Encoding::kJson;
}

// The library's own limit is one for all routes, and passes over chunked and compressed bodies.
std::string read_body(const httplib::Request& request, const httplib::ContentReader* reader,
                      size_t limit) {
  std::string body;
  if (reader == nullptr) return body;
  if (!request.has_header("Content-Length") && !request.has_header("Transfer-Encoding"))
    return body;
  if (request.is_multipart_form_data()) throw BadInput("the body must be JSON or protobuf");
  bool fits = true;
  const bool whole = (*reader)([&](const char* data, size_t size) {
    fits = fits && body.size() + size <= limit;
    if (fits) body.append(data, size);
    return fits;
  });
  if (!fits) throw BadInput("the body is over this route's limit of {} bytes", limit);
  if (!whole) throw RefusedForNow("the body did not arrive whole");
  return body;
}

}  // namespace

class HttpServer::Service {
 public:
  Service(const std::string& host, int port, Handler handle) : handle_(std::move(handle)) {
    configure();
    bind(host, port);
    listening_ = std::async(std::launch::async, [this] { server_.listen_after_bind(); });
    // Until it runs, the library would miss a call to stop.
    while (!server_.is_running() && listening_.wait_for(1ms) != std::future_status::ready) continue;
  }

  ~Service() {
    stopping_ = true;
    server_.stop();
    listening_.wait();
  }

  int port() const { return port_; }

 private:
  void configure() {
    server_.new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
    server_.set_tcp_nodelay(true)
        .set_keep_alive_max_count(kRequestsPerConnection)
        .set_keep_alive_timeout(kIdleSeconds)
        .set_read_timeout(kSocketTimeout)
        .set_write_timeout(kSocketTimeout);
    // For any other method, the library would read a body of any size before finding no route.
    server_.set_pre_routing_handler(
        [](const httplib::Request& request, httplib::Response& response) {
          using Verdict = httplib::Server::HandlerResponse;
          if (request.method == "GET" || request.method == "POST") return Verdict::Unhandled;
          response.status = kMethodNotAllowed;
          return Verdict::Handled;
        });
    server_.Get("/", [this](const httplib::Request&, httplib::Response& response) {
      pb::ApiRequest request;
      request.mutable_farm();
      response.set_content(status_page(ask(std::move(request))), "text/html; charset=utf-8");
    });
    server_.Get(".*", [this](const httplib::Request& request, httplib::Response& response) {
      serve(request, nullptr, response);
    });
    server_.Post(
        ".*", [this](const httplib::Request& request, httplib::Response& response,
                     const httplib::ContentReader& reader) { serve(request, &reader, response); });
  }

  // The library's defaults would let two servers share a port, and only five connections queue.
  void bind(const std::string& host, int port) {
    server_.set_socket_options([this](int socket) {
      const int on = 1;
      ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
      socket_ = socket;
    });
    port_ = port == 0                          ? server_.bind_to_any_port(host)
            : server_.bind_to_port(host, port) ? port
                                               : -1;
    if (port_ < 0 || ::listen(socket_, SOMAXCONN) != 0) {
      throw Failure("cannot serve HTTP on {}:{}: {}", host, port,
                    std::generic_category().message(errno));
    }
  }

  void serve(const httplib::Request& request, const httplib::ContentReader* reader,
             httplib::Response& response) {
    const Encoding encoding = encoding_named_by(request, "Accept");
    HttpResponse answer;
    const auto refuse = [&](pb::ApiResponse::Status status, const char* message) {
      answer = encode_refusal(api_refusal(status, message), encoding);
      response.set_header("Connection", "close");  // Part of the body may be unread.
    };
    try {
      if (const Route* route = find_route(request.method, request.target)) {
        const HttpRequest http{request.method, request.target,
                               read_body(request, reader, route->max_body_bytes)};
        const Encoding sent_as = encoding_named_by(request, "Content-Type");
        answer = encode_response(*route, ask(decode_request(*route, http, sent_as)), encoding);
      } else {
        refuse(pb::ApiResponse::NOT_FOUND, "there is no such route; see docs/api.md");
      }
    } catch (const BadInput& error) {
      refuse(pb::ApiResponse::BAD_INPUT, error.what());
    } catch (const RefusedForNow& error) {
      refuse(pb::ApiResponse::UNAVAILABLE, error.what());
    } catch (const std::exception& error) {
      refuse(pb::ApiResponse::FAILED, error.what());
    }
    response.status = answer.status;
    response.body = std::move(answer.body);
    response.set_header("Content-Type", media_type(encoding));
  }

  pb::ApiResponse ask(pb::ApiRequest request) {
    const auto promise = std::make_shared<std::promise<pb::ApiResponse>>();
    std::future<pb::ApiResponse> answer = promise->get_future();
    handle_(std::move(request),
            [promise](pb::ApiResponse response) { promise->set_value(std::move(response)); });
    const auto deadline = std::chrono::steady_clock::now() + kAnswerTimeout;
    while (answer.wait_for(kStopCheckInterval) != std::future_status::ready) {
      if (stopping_) return api_refusal(pb::ApiResponse::UNAVAILABLE, "it is stopping");
      if (std::chrono::steady_clock::now() > deadline) {
        return api_refusal(pb::ApiResponse::UNAVAILABLE, "it found no answer in time");
      }
    }
    return answer.get();
  }

  const Handler handle_;
  httplib::Server server_;
  int socket_ = -1;
  int port_ = 0;
  std::atomic<bool> stopping_ = false;
  std::future<void> listening_;
};

HttpServer::HttpServer(const std::string& host, int port, Handler handle)
    : service_(std::make_unique<Service>(host, port, std::move(handle))) {}

HttpServer::~HttpServer() = default;

int HttpServer::port() const { return service_->port(); }

}  // namespace ferry

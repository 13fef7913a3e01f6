#include "net/web/server.h"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "net/acceptor.h"
#include "net/connection_limiter.h"
#include "net/socket_options.h"
#include "net/web/channel.h"
#include "net/web/request_parser.h"

namespace ferry {
namespace {

using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

constexpr Duration kAnswerTimeout = 35s;
constexpr Duration kLingerTime = 2s;
constexpr uint64_t kSlowestBytesPerSecond = 32 * kKilobyte;
constexpr uint64_t kReadBytes = 64 * kKilobyte;
constexpr uint64_t kLeastRequestWeight = 64 * kKilobyte;
constexpr int kBadRequest = 400;
constexpr int kUnavailable = 503;

// The part of the server that a request still needs while it is being served. It may outlive the
// server.
struct BackOffice {
  template <typename Task>
  void help(Task task) {
    const std::lock_guard lock(mutex);
    if (helpers != nullptr) asio::post(*helpers, std::move(task));
  }

  // Adds the answer to the weight, or returns null if there is no room. One client's answers may
  // take three quarters of the room that the rest leaves.
  static std::shared_ptr<void> hold_answer(const std::shared_ptr<BackOffice>& office,
                                           const std::string& client, uint64_t bytes,
                                           uint64_t limit) {
    const std::lock_guard lock(office->answers_mutex);
    const auto own = office->answers.find(client);
    if (office->weight + (own == office->answers.end() ? 0 : own->second / 3) >= limit)
      return nullptr;
    office->weight += bytes;
    office->answers[client] += bytes;
    return {office.get(), [office, client, bytes](void*) {
              const std::lock_guard releasing(office->answers_mutex);
              office->weight -= bytes;
              if ((office->answers[client] -= bytes) == 0) office->answers.erase(client);
            }};
  }

  std::mutex answers_mutex;
  std::map<std::string, uint64_t> answers;  // By client.

  std::mutex mutex;
  asio::thread_pool* helpers = nullptr;
  std::atomic<uint64_t> weight = 0;  // Of the requests that may still be answered, and answers.
};

WebResponse busy() { return {kUnavailable, "the server is busy"}; }

// OpenSSL writes to sockets without MSG_NOSIGNAL.
void block_broken_pipe_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

struct WebServer::Impl {
  Impl(const HostPort& bind_to, Options given, Authorizer judge)
      : options(std::move(given)), authorizer(std::move(judge)), acceptor(loop, bind_to, {}) {}

  const Options options;
  const Authorizer authorizer;
  asio::io_context loop{1};
  Acceptor acceptor;
  ConnectionLimiter strangers{options.slots, options.bytes};
  ConnectionLimiter clients{options.slots, options.bytes};
  std::list<Connection> connections;
  std::vector<char> buffer = std::vector<char>(kReadBytes);
  asio::thread_pool helpers{options.helpers};
  std::shared_ptr<BackOffice> office = std::make_shared<BackOffice>();
  std::thread thread;
};

// Reads a request, waits for its answer, writes that, and starts again. Any call that may close the
// connection must be the last thing that a step does.
class WebServer::Connection {
 public:
  using Place = std::list<Connection>::iterator;

  Connection(Impl& impl, tcp::socket socket, std::string from)
      : impl_(impl),
        from_(std::move(from)),
        socket_(std::move(socket)),
        channel_(socket_.native_handle(), impl.options.tls.get(), Channel::End::kServer),
        timer_(impl.loop) {}

  void start(Place place) {
    place_ = place;
    slot_.enter(impl_.strangers, from_);
    await_request();
  }

 private:
  using Step = void (Connection::*)();

  const std::string& client() const {
    return admission_->client.empty() ? from_ : admission_->client;
  }

  void await_request() {
    parser_.emplace();
    admission_.reset();
    set_deadline(impl_.options.patience);
    parse();
  }

  void read() {
    const Channel::Progress progress = channel_.read(impl_.buffer);
    if (progress.bytes == 0) return wait_or_close(progress, &Connection::read);
    if (admission_) earn_time(progress.bytes);
    input_.append(impl_.buffer.data(), progress.bytes);
    parse();
  }

  void parse() try {
    parser_->feed(input_);
    if (parser_->has_head() && !admission_) return authorize();
    if (parser_->is_done()) return serve();
    soon(&Connection::read);
    slot_.hold(admission_ ? parser_->held_bytes() : 0);
  } catch (const BadInput& error) {
    refuse({kBadRequest, error.what()});
  }

  void authorize() {
    const RequestHead head = parser_->head();
    Verdict verdict = impl_.authorizer(head);
    if (auto* refusal = std::get_if<WebResponse>(&verdict)) return refuse(*refusal);
    admission_ = std::get<Admission>(std::move(verdict));
    parser_->allow_body(admission_->max_body_bytes);
    slot_.enter(impl_.clients, client());
    if (head.header("expect") != "100-continue") return soon(&Connection::parse);
    send("HTTP/1.1 100 Continue\r\n\r\n", &Connection::parse);
  }

  // A request counts against the server's limit until its Respond is destroyed, even if its client
  // has hung up.
  void serve() {
    const std::shared_ptr<BackOffice>& office = impl_.office;
    const uint64_t weight = std::max(kLeastRequestWeight, parser_->body_bytes());
    if (office->weight > impl_.options.bytes) return refuse(busy());
    office->weight += weight;
    const std::shared_ptr<void> burden(nullptr,
                                       [office, weight](void*) { office->weight -= weight; });

    const auto deliver = lifetime_.guard([this](const WebResponse& response) { answer(response); });
    const Respond respond{[&loop = impl_.loop, office, burden, deliver, client = client(),
                           limit = impl_.options.bytes](Respond::Compose compose, uint64_t bytes) {
      std::shared_ptr<void> room;
      if (bytes > kLeastRequestWeight) {
        room = BackOffice::hold_answer(office, client, bytes, limit);
        if (!room) compose = busy;
      }
      office->help([&loop, burden, room, deliver, compose = std::move(compose)] {
        asio::post(
            loop, [room, deliver = deliver, response = compose()]() mutable { deliver(response); });
      });
    }};
    office->help([serve = std::move(admission_->serve), body = parser_->take_body(),
                  respond]() mutable { serve(std::move(body), respond); });
    set_deadline(kAnswerTimeout);
    slot_.hold(0);
  }

  void answer(const WebResponse& response) {
    const bool again = parser_->keeps_alive();
    send(head_of(response, again) + response.body,
         again ? &Connection::await_request : &Connection::linger);
  }

  void refuse(const WebResponse& response) {
    parser_.reset();
    send(head_of(response, false) + response.body, &Connection::linger);
  }

  void send(std::string bytes, Step then) {
    output_ = std::move(bytes);
    written_ = 0;
    after_writing_ = then;
    set_deadline(impl_.options.patience);
    soon(&Connection::write);
    slot_.hold(output_.size());
  }

  void write() {
    const Channel::Progress progress = channel_.write(std::string_view(output_).substr(written_));
    if (progress.bytes == 0) return wait_or_close(progress, &Connection::write);
    earn_time(progress.bytes);
    written_ += progress.bytes;
    if (written_ < output_.size()) return soon(&Connection::write);
    std::string().swap(output_);
    soon(after_writing_);
    slot_.hold(0);
  }

  // Closing with a body unread would reset the connection, and the client would lose the answer.
  void linger() {
    ::shutdown(socket_.native_handle(), SHUT_WR);
    set_deadline(kLingerTime);
    discard();
  }

  void discard() {
    const Channel::Progress progress = channel_.read(impl_.buffer);
    if (progress.bytes > 0) return soon(&Connection::discard);
    wait_or_close(progress, &Connection::discard);
  }

  // Runs the step after the other connections have had their turn.
  void soon(Step step) {
    asio::post(impl_.loop, lifetime_.guard([this, step] { (this->*step)(); }));
  }

  void wait_or_close(const Channel::Progress& progress, Step step) {
    if (!progress.wait) return close();
    socket_.async_wait(*progress.wait,
                       lifetime_.guard([this, step](std::error_code) { (this->*step)(); }));
  }

  void set_deadline(Duration patience) {
    deadline_ = Clock::now() + patience;
    watch_deadline();
  }

  // Extends the deadline for bytes transferred. The extension is capped, so a peer that stops has
  // the usual timeout, however fast it was.
  void earn_time(size_t bytes) {
    deadline_ = std::min(deadline_ + Duration(1s) * static_cast<int64_t>(bytes) /
                                         static_cast<int64_t>(kSlowestBytesPerSecond),
                         Clock::now() + impl_.options.patience);
  }

  void watch_deadline() {
    timer_.expires_at(deadline_);
    timer_.async_wait(lifetime_.guard([this](std::error_code superseded) {
      if (superseded) return;
      if (Clock::now() < deadline_) return watch_deadline();
      close();
    }));
  }

  void close() {
    // Closes with a reset, so that the kernel also frees what the client has not read.
    if (!output_.empty()) set_option(socket_, SOL_SOCKET, SO_LINGER, ::linger{1, 0});
    impl_.connections.erase(place_);
  }

  Impl& impl_;
  const std::string from_;
  Place place_;
  tcp::socket socket_;
  Channel channel_;
  ConnectionLimiter::Slot slot_{[this] { close(); }};
  asio::steady_timer timer_;
  Clock::time_point deadline_;

  std::string input_;
  std::optional<RequestParser> parser_;
  std::optional<Admission> admission_;

  std::string output_;
  size_t written_ = 0;
  Step after_writing_ = nullptr;
  Lifetime lifetime_;
};

WebServer::WebServer(const HostPort& bind_to, Options options, Authorizer authorizer)
    : impl_(std::make_unique<Impl>(bind_to, std::move(options), std::move(authorizer))) {
  Impl& impl = *impl_;
  impl.office->helpers = &impl.helpers;
  impl.acceptor.open({[&impl](tcp::socket socket, const std::string& from) {
    const auto place =
        impl.connections.emplace(impl.connections.end(), impl, std::move(socket), from);
    place->start(place);
  }});
  impl.thread = std::thread([&impl] {
    block_broken_pipe_signal();
    impl.loop.run();
  });
}

WebServer::~WebServer() {
  impl_->loop.stop();
  impl_->thread.join();
  {
    const std::lock_guard lock(impl_->office->mutex);
    impl_->office->helpers = nullptr;
  }
  impl_->helpers.stop();
  impl_->helpers.join();
}

uint16_t WebServer::port() const { return impl_->acceptor.port(); }

}  // namespace ferry

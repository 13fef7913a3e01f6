#include <gmock/gmock.h>
#include <linux/filter.h>

#include <asio/ip/tcp.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <filesystem>
#include <future>

#include "base/error.h"
#include "net/web/client.h"

namespace ferry::testing {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr WebClient::Timeouts kPatient{1min, 1min};

int other_end_of(const tcp::socket& socket) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    tcp::endpoint local;
    auto bytes = static_cast<socklen_t>(local.capacity());
    if (getsockname(descriptor, local.data(), &bytes) == 0 && local == socket.remote_endpoint())
      return descriptor;
  }
  return -1;
}

void reset_unheard(tcp::socket& socket) {
  const int peer = other_end_of(socket);
  sock_filter drop_all{BPF_RET | BPF_K};
  const sock_fprog filter{1, &drop_all};
  ASSERT_EQ(setsockopt(peer, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  socket.set_option(tcp::socket::linger(true, 0));
  socket.close();
  setsockopt(peer, SOL_SOCKET, SO_DETACH_FILTER, &filter, sizeof(filter));
}

// The test itself plays the server, byte by byte, while the client runs on another thread.
class WebClientTest : public ::testing::Test {
 protected:
  std::future<WebResponse> get(WebClient::Timeouts timeouts = kPatient) {
    return std::async(std::launch::async, [=, this] {
      return client_.send({"GET", "/"}, timeouts);
    });
  }

  static void answer(tcp::socket& socket, const std::string& response) {
    std::string head;
    asio::read_until(socket, asio::dynamic_buffer(head), "\r\n\r\n");
    asio::write(socket, asio::buffer(response));
  }

  asio::io_context loop_;
  tcp::acceptor acceptor_{loop_, {asio::ip::address_v4::loopback(), 0}};
  WebClient client_{{"127.0.0.1", acceptor_.local_endpoint().port()}, std::nullopt};
};

TEST_F(WebClientTest, ReadsBodiesOfEveryFramingOnOneConnection) {
  auto response = get();
  tcp::socket socket = acceptor_.accept();
  answer(socket, "HTTP/1.1 404 Not Found\r\nContent-Length: 3\r\n\r\none");
  EXPECT_EQ(response.get().status, 404);

  response = get();
  answer(socket, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nt\r\n2\r");
  asio::write(socket, asio::buffer(std::string("\nwo\r\n0\r\n\r\n")));
  EXPECT_EQ(response.get().body, "two");

  response = get();
  answer(socket, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nthree");
  socket.close();
  EXPECT_EQ(response.get().body, "three");
}

TEST_F(WebClientTest, ReconnectsIfTheServerHasClosedAnIdleConnection) {
  for (int request = 0; request < 2; ++request) {
    auto response = get();
    tcp::socket socket = acceptor_.accept();
    answer(socket, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok");
    EXPECT_EQ(response.get().body, "ok");
  }
}

TEST_F(WebClientTest, AResponseThatIsCutShortOrMalformedIsNoAnswer) {
  for (const char* text :
       {"", "HTTP/1.1 200", "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nhalf",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n",
        "HTTP/1.1 200 OK\r\nContent-Length: 99999999999999\r\n\r\n", "ferry/1\r\n\r\n"}) {
    auto response = get();
    tcp::socket socket = acceptor_.accept();
    answer(socket, text);
    socket.close();
    EXPECT_THROW(response.get(), Failure) << text;
  }
}

TEST_F(WebClientTest, ASilentServerTimesOutOrIsAborted) {
  EXPECT_THROW(get({1min, 20ms}).get(), Failure);
  acceptor_.accept();

  auto response = get({1min, 1h});
  tcp::socket socket = acceptor_.accept();
  answer(socket, "");
  client_.abort();
  EXPECT_THROW(response.get(), Failure);
}

TEST_F(WebClientTest, NoticesThatTheServerHasForgottenItsConnection) {
  auto response = get({1min, 1h});
  tcp::socket socket = acceptor_.accept();
  answer(socket, "HTTP/1.1 ");  // This acknowledges the request, so it is not sent again.
  reset_unheard(socket);
  EXPECT_EQ(response.wait_for(20s), std::future_status::ready);
  client_.abort();
}

TEST_F(WebClientTest, SaysThatItCannotConnect) {
  acceptor_.close();
  EXPECT_THAT([&] { get().get(); }, ThrowsMessage<Failure>(HasSubstr("cannot connect")));
}

}  // namespace
}  // namespace ferry::testing

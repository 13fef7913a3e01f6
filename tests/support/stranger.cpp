#include "support/stranger.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>

namespace ferry::testing {

File connect_and_say(uint16_t port, std::string_view text) {
  File stranger("a socket", socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  EXPECT_EQ(
      connect(stranger.descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      0);
  say(stranger, text);
  return stranger;
}

bool say(const File& stranger, std::string_view text) {
  return send(stranger.descriptor(), text.data(), text.size(), MSG_NOSIGNAL) == std::ssize(text);
}

std::string hear_out(const File& stranger) {
  std::string heard;
  std::array<char, 4096> piece;
  for (ssize_t count = 0;
       (count = recv(stranger.descriptor(), piece.data(), piece.size(), 0)) > 0;) {
    heard.append(piece.data(), count);
  }
  return heard;
}

bool was_closed(const File& stranger) {
  char byte = 0;
  const ssize_t count = recv(stranger.descriptor(), &byte, 1, MSG_DONTWAIT);
  return count == 0 || (count < 0 && errno == ECONNRESET);
}

}  // namespace ferry::testing

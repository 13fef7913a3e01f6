#include "net/framing.h"

#include <gtest/gtest.h>

#include "net/transport.h"
#include "store/byte_stream.h"
#include "support/noise.h"

namespace ferry::testing {
namespace {

Bytes hello_and_length(size_t length) {
  Bytes stream(kHello.begin(), kHello.end());
  put(stream, static_cast<FrameLength>(length));
  return stream;
}

void expect_none(ByteView) { ADD_FAILURE() << "there was no message"; }

TEST(FrameReader, GivesTheSameMessagesHoweverTheStreamIsCut) {
  const std::vector<Bytes> messages{noise(3), {}, noise(1), noise(100), {}, noise(4), {}};
  Bytes stream(kHello.begin(), kHello.end());
  for (const Bytes& message : messages) {
    put(stream, static_cast<FrameLength>(message.size()));
    append(stream, message);
  }
  for (size_t step = 1; step <= stream.size(); ++step) {
    FrameReader reader;
    std::vector<Bytes> read;
    for (size_t at = 0; at < stream.size(); at += step) {
      ASSERT_TRUE(reader.feed(ByteView(stream).subspan(at, min(step, stream.size() - at)),
                              [&](ByteView got) { read.emplace_back(got.begin(), got.end()); }));
    }
    EXPECT_EQ(read, messages) << step;
    EXPECT_EQ(reader.held_bytes(), 0);
  }
}

TEST(FrameReader, TakesNoMemoryOnAPeersWord) {
  FrameReader reader;
  EXPECT_TRUE(reader.feed(hello_and_length(Transport::kMaxMessageBytes), expect_none));
  EXPECT_TRUE(reader.feed(noise(1000), expect_none));
  EXPECT_LE(reader.held_bytes(), 2 * 1004);
}

TEST(FrameReader, RefusesAnotherProtocolAndAnOversizedFrame) {
  EXPECT_FALSE(FrameReader().feed(bytes_of("G"), expect_none));
  EXPECT_FALSE(FrameReader().feed(bytes_of("ferry/2\n"), expect_none));
  EXPECT_FALSE(FrameReader().feed(hello_and_length(Transport::kMaxMessageBytes + 1), expect_none));
}

}  // namespace
}  // namespace ferry::testing

#include "net/handshake.h"

#include <gtest/gtest.h>

#include "support/noise.h"

namespace ferry::testing {
namespace {

bool agree(LinkCipher& sender, LinkCipher& receiver) {
  Bytes record = noise(20);
  const LinkCipher::Tag tag = sender.seal(record);
  return receiver.open(record, tag) && record == noise(20);
}

class HandshakeTest : public ::testing::Test {
 protected:
  const Bits256 key = draw_secret();
  const Handshake dialler{key, "a:1", {"alias:1"}};
  const Handshake listener{key, "b:1", {}};
  const Greeting greeting = dialler.greet();
  Handshake::Answer answer = listener.answer(greeting).value();
};

TEST_F(HandshakeTest, EndsWithOneKeyAtBothEnds) {
  LinkCipher cipher = dialler.conclude(greeting, answer.challenge, "b:1").value();
  EXPECT_TRUE(agree(cipher, answer.cipher));
}

TEST_F(HandshakeTest, EveryByteOfEitherMessageCounts) {
  const auto changed = [](auto message, size_t place) {
    reinterpret_cast<uint8_t*>(&message)[place] ^= 1;
    return message;
  };
  for (size_t place = 0; place < sizeof(Greeting); ++place) {
    EXPECT_FALSE(listener.answer(changed(greeting, place)));
  }
  for (size_t place = 0; place < sizeof(Challenge); ++place) {
    EXPECT_FALSE(dialler.conclude(greeting, changed(answer.challenge, place), "alias:1"));
  }
}

TEST_F(HandshakeTest, NeitherEndOfARecordedConnectionCanBeReplayed) {
  EXPECT_FALSE(dialler.conclude(dialler.greet(), answer.challenge, "b:1"));

  LinkCipher recorded = dialler.conclude(greeting, answer.challenge, "b:1").value();
  Handshake::Answer afresh = listener.answer(greeting).value();
  EXPECT_FALSE(agree(recorded, afresh.cipher));
}

TEST_F(HandshakeTest, AConnectionCannotBeTurnedBackOrAside) {
  const Challenge own = dialler.answer(greeting).value().challenge;
  EXPECT_FALSE(dialler.conclude(greeting, own, "b:1"));
  EXPECT_FALSE(dialler.conclude(greeting, own, "alias:1"));
  EXPECT_FALSE(dialler.conclude(greeting, answer.challenge, "c:1"));
}

TEST_F(HandshakeTest, NothingThatIsSentIsTheConnectionsKey) {
  for (const Bits256& overheard : {greeting.code, answer.challenge.code}) {
    LinkCipher guess(overheard);
    LinkCipher real = dialler.conclude(greeting, answer.challenge, "b:1").value();
    EXPECT_FALSE(agree(real, guess));
  }
}

TEST(LinkCipher, BothEndsChangeKeyTogether) {
  const Bits256 key = draw_secret();
  LinkCipher sender(key);
  LinkCipher receiver(key);
  LinkCipher with_the_first_key(key);
  Bytes record(LinkCipher::kBytesPerKey / 256);
  for (int i = 0; i < 256; ++i) {
    ASSERT_TRUE(receiver.open(record, sender.seal(record)));
    with_the_first_key.seal({});
  }
  const LinkCipher::Tag tag = sender.seal({});
  EXPECT_TRUE(receiver.open({}, tag));
  EXPECT_FALSE(with_the_first_key.open({}, tag));
}

}  // namespace
}  // namespace ferry::testing

#pragma once

#include "net/link_cipher.h"
#include "net/transport.h"

// How two nodes prove to each other that they have the farm's key, and agree on one for their
// connection. It is challenge and response with HMAC-SHA-256, as in Bellare and Rogaway's AKEP2.
//
//   dialler   Greeting    its nonce, and the code of ("greeting", that)
//   listener  Challenge   its nonce and its address, and the code of ("challenge", all three)
//   dialler   frames      sealed under the code of ("traffic", all three)
//
// Each end's proof covers the other's fresh nonce, so none can be replayed; the dialler's is the
// first frame's tag. Each has its own label, so none can be reflected. The code in the greeting can
// be replayed, and proves nothing: it only spares the listener those who have never seen one.
namespace ferry {

inline constexpr std::string_view kKeyedHello = "ferry/k\n";

struct Greeting {
  std::array<char, kKeyedHello.size()> hello;
  Bits256 nonce;
  Bits256 code;
};

struct Challenge {
  Bits256 nonce;
  Bits256 address;  // The digest of the listener's own.
  Bits256 code;
};

class Handshake {
 public:
  struct Answer {
    Challenge challenge;
    LinkCipher cipher;
  };

  // A node must give as its own the address that it was dialled at, or whoever is between could
  // have a message meant for one delivered to another. But `aliases` were typed by a person, and
  // may be other names for it.
  Handshake(const Bits256& farm_key, const Address& own, std::vector<Address> aliases);

  Greeting greet() const;
  // These give nothing if the other end has failed.
  std::optional<Answer> answer(const Greeting& greeting) const;
  std::optional<LinkCipher> conclude(const Greeting& sent, const Challenge& challenge,
                                     const Address& dialled) const;

 private:
  Bits256 code(std::string_view label, std::initializer_list<Bits256> parts) const;

  Bits256 farm_key_;
  Bits256 own_address_;
  std::vector<Address> aliases_;
};

}  // namespace ferry

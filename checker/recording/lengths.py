"""Valid blocks of real lengths. Python would need minutes to work out one's result."""

import struct

from checker import formats
from checker.formats import Json

PROBE_UNITS = 2**18
SALT = bytes(32)
# The built-in workload's state after so many units from SALT, in half octaves. Each follows from
# the one before, and a node that finds a block invalid would show a wrong one.
STATES = {
    262_144: 0x262968520A24204E,
    370_727: 0x80253247AA11F87B,
    524_288: 0x52ED6C32649EEE62,
    741_455: 0xF17AEA9B3AA9828F,
    1_048_576: 0x384804F9DEC06550,
    1_482_910: 0x6BF153E4DC84942E,
    2_097_152: 0x4C56BDCF47D17716,
    2_965_820: 0x3CFCC76C45DEC171,
    4_194_304: 0x1A3D72A3950F9773,
    5_931_641: 0x4CCB4E9E7F778554,
    8_388_608: 0xC02A2129ED8D9EF9,
    11_863_283: 0xE060563A12D2137B,
    16_777_216: 0xB272C6909798262A,
    23_726_566: 0x6DF1E7E8FBD89590,
    33_554_432: 0x9DD1DE4D58110E0A,
    47_453_132: 0x37BEAAA411395646,
    67_108_864: 0xF4BA482605B91E85,
    94_906_265: 0xBDB1741913A2343F,
    134_217_728: 0x84CB693860F4AE97,
    189_812_531: 0x9B4786DD2F101105,
    268_435_456: 0xD53373364859CA5A,
    379_625_062: 0x2A2C8B016422AE73,
    536_870_912: 0x55FA0B4AF5EF0BA2,
    759_250_124: 0x693575F091E0FA7A,
    1_073_741_824: 0x3CD3CE1F54F1AE4F,
    1_518_500_249: 0xA7E28024D1CBACA2,
    2_147_483_648: 0x9FE8B161EFD0991D,
    3_037_000_499: 0x3387F9732D0CD151,
    4_294_967_296: 0x61100C41DEDA89C4,
    6_074_000_999: 0x26BB2195F5493600,
    8_589_934_592: 0x6FAC2A2C3E8128F5,
    12_148_001_999: 0x69511898AF319C0A,
    17_179_869_184: 0x0FB05195B37D0DC7,
}


def longest_within(seconds: float, probe_ns: int) -> tuple[Json, float]:
    """A block's units, salt and result, and its seconds on a machine whose probe takes so long."""
    unit_s = probe_ns / 1e9 / PROBE_UNITS
    units = max((units for units in STATES if units * unit_s <= seconds), default=min(STATES))
    result = formats.sha256(b"lattice-result" + struct.pack(">QQ", STATES[units], units))
    return {"units": units, "salt": SALT.hex(), "result": result.hex()}, units * unit_s

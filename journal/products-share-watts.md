# Products share only watts
